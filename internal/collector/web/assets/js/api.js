// Requests to the collector, directly or through the gateway.

const tokenKey = 'dropsight-token';

// Moves the gateway's token from the address to storage, where other tabs find it when an alert's link opens one.
export function takeToken() {
  const token = location.hash.match(/^#token=(\w+)$/)?.[1];
  if (!token) return;
  localStorage.setItem(tokenKey, token);
  history.replaceState(null, '', '#/');
}

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

// Returns the reply's text. With a body, the request is a POST.
export async function request(path, { body, timeout = 20000 } = {}) {
  const token = localStorage.getItem(tokenKey);
  const headers = { Accept: 'application/json', 'Content-Type': 'application/json' };
  if (token) headers.Authorization = `Bearer ${token}`;
  let response, text;
  try {
    response = await fetch(`v1/${path}`, {
      method: body ? 'POST' : 'GET', body: JSON.stringify(body), headers, cache: 'no-store', signal: AbortSignal.timeout(timeout),
    });
    text = await response.text();
  } catch (error) {
    throw new Error(error.name === 'TimeoutError' ? 'no answer in time' : `${location.host} does not answer`);
  }
  if (response.ok) return text;
  const isJSON = response.headers.get('Content-Type')?.includes('json');
  throw new Refusal(response.status, isJSON ? JSON.parse(text).error : `HTTP ${response.status}`);
}
