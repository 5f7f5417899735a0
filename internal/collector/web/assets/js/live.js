// Keeps replies from the collector fresh, and knows when they are not.
import { request } from './api.js';
import { setNow } from './format.js';

const pollEvery = 1000;
// Long enough to ride out a change of leader.
const staleAfter = 5000;

const entries = new Map();
let listener = () => {};

// Returns { value, error, at } for a path at once, and fetches it again if that is older than maxAge.
// value stays the same object for as long as the reply does not change.
export function latest(path, maxAge) {
  if (!entries.has(path)) entries.set(path, { tried: -Infinity });
  const entry = entries.get(path);
  entry.used = Date.now();
  const due = entry.error ? Math.min(maxAge, 2 * pollEvery) : maxAge;
  if (!entry.busy && Math.abs(Date.now() - entry.tried) >= due) load(path, entry);
  return entry;
}

async function load(path, entry) {
  const asked = Date.now();
  Object.assign(entry, { busy: true, tried: asked });
  try {
    const text = await request(path, { timeout: path === 'overview' ? 2 * staleAfter : undefined });
    if (text !== entry.text) Object.assign(entry, { value: JSON.parse(text), text });
    Object.assign(entry, { error: null, at: asked });
    if (path === 'overview') setNow(entry.value.now);
  } catch (error) {
    entry.error = error;
  }
  entry.busy = false;
  listener();
}

// Fetches everything small again, after a write.
export function refresh() {
  for (const [path, entry] of entries) if (path !== 'fabric') entry.tried = -Infinity;
  listener();
}

// The fabric is read for its shape alone, which seldom changes. Rates come from the coverage.
// One without links between switches may be about to give way to the cabling that traces find.
const trunked = (shape) => shape?.devices?.some((d) => d.tier > 1);
export const fabric = () => latest('fabric', trunked(entries.get('fabric')?.value) ? 300000 : 15000);

export const coverage = () => latest('coverage', 5000);

const opened = Date.now();

// The state that every view starts from. If stale is set, overview is missing or must not be believed.
export function state() {
  const { value: overview, error, at } = latest('overview', pollEvery * 0.9);
  const locked = error?.status === 401 || error?.status === 403;
  const stale = locked || (!at && Boolean(error)) || Math.abs(Date.now() - (at ?? opened)) > staleAfter;
  return { overview, session: latest('session', 10000).value ?? {}, stale, locked, error, at };
}

// Calls update whenever there may be something new to show, and at least once a second.
export function watch(update) {
  listener = update;
  setInterval(() => {
    for (const [path, entry] of entries) if (Date.now() - entry.used > 300000 && path !== 'overview') entries.delete(path);
    update();
  }, pollEvery);
  // Browsers slow a hidden tab's timers, so what it shows on return may be old.
  document.addEventListener('visibilitychange', update);
  update();
}
