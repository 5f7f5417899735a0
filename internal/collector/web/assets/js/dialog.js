// The dialog in which an operator confirms a change.
import { Refusal } from './api.js';
import { h, note } from './dom.js';
import { refresh } from './live.js';

const userKey = 'dropsight-user';
const slowAfter = 1500;

export const userName = (session) => localStorage.getItem(userKey) ?? session.user;

export const field = (label, control) => h('label', {}, h('span', {}, label), control);

export function showDialog(content) {
  const dialog = h('dialog', { onclose: () => dialog.remove() }, content);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

// Tells how a change ended after its dialog was closed.
function announce(text, tone) {
  const line = h('p', { class: `outcome ${tone}` }, text, h('button', { onclick: () => line.remove() }, 'Dismiss'));
  document.querySelector('#outcomes').append(line);
}

// Only a collector's own refusal shows that nothing was saved.
const failure = (error) => (error instanceof Refusal && error.status < 500
  ? `Not saved: ${error.message}`
  : `Not confirmed, but it may have been saved: ${error.message}`);

// Asks who and why, after the given fields, and stays open until submit succeeds. What has been sent cannot be cancelled.
export function ask({ title, hint, fields = [], session, submit }) {
  const [problem, progress] = [h('p', { class: 'problem', role: 'alert' }), h('p', { class: 'progress', role: 'status' })];
  const [leave, confirm] = [h('button', { type: 'button', onclick: () => dialog.close() }, 'Cancel'), h('button', { class: 'primary' }, title)];
  const form = h('form', { onsubmit: send },
    h('h2', {}, title), note(hint), fields,
    field('Your name', h('input', { name: 'by', required: true, maxlength: 100, value: userName(session) })),
    field('Note', h('input', { name: 'note', maxlength: 500, placeholder: 'Ticket, or what you are doing', autocomplete: 'off' })),
    problem, progress, h('div', { class: 'buttons' }, leave, confirm));
  const dialog = showDialog(form);

  async function send(event) {
    event.preventDefault();
    const values = Object.fromEntries(new FormData(form));
    localStorage.setItem(userKey, values.by);
    Object.assign(confirm, { disabled: true, textContent: 'Saving…' });
    [leave.textContent, problem.textContent] = ['Close', ''];
    const slow = setTimeout(() => { progress.textContent = 'The collector has not answered yet. Closing this does not take the change back.'; }, slowAfter);
    const trouble = await submit(values).then(() => '', failure);
    clearTimeout(slow);
    refresh();
    if (!dialog.open) announce(`${title}: ${trouble || 'saved.'}`, trouble ? 'loss' : 'good');
    else if (!trouble) dialog.close();
    Object.assign(confirm, { disabled: false, textContent: title });
    [problem.textContent, progress.textContent] = [trouble, ''];
  }
}
