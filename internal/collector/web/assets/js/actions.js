// What an operator can do: acknowledge a finding, and silence a device.
import { request } from './api.js';
import { h } from './dom.js';
import { now } from './format.js';
import { refresh } from './live.js';

const userKey = 'dropsight-user';
const hour = 3600000;

const field = (label, control) => h('label', {}, h('span', {}, label), control);

// Asks who and why, after the given fields, and keeps the dialog open until submit succeeds.
function ask({ title, hint, fields = [], session, submit }) {
  const problem = h('p', { class: 'problem', role: 'alert' });
  const confirm = h('button', { class: 'primary' }, title);
  const form = h('form', { onsubmit: send },
    h('h2', {}, title), h('p', { class: 'note' }, hint), fields,
    field('Your name', h('input', { name: 'by', required: true, maxlength: 100, value: localStorage.getItem(userKey) ?? session.user })),
    field('Note', h('input', { name: 'note', maxlength: 500, placeholder: 'Ticket, or what you are doing', autocomplete: 'off' })),
    problem,
    h('div', { class: 'buttons' }, h('button', { type: 'button', onclick: () => dialog.close() }, 'Cancel'), confirm));
  const dialog = h('dialog', { onclose: () => dialog.remove() }, form);
  document.body.append(dialog);
  dialog.showModal();

  async function send(event) {
    event.preventDefault();
    const values = Object.fromEntries(new FormData(form));
    confirm.disabled = true;
    try {
      await submit(values);
      localStorage.setItem(userKey, values.by);
      dialog.close();
      refresh();
    } catch (error) {
      problem.textContent = `Not confirmed: ${error.message}`;
      confirm.disabled = false;
    }
  }
}

const operatorButton = (label, session, options, primary) => h('button', {
  class: primary && 'primary',
  disabled: !session.operator,
  title: !session.operator && 'This needs operator.pem as the credentials',
  onclick: () => ask({ title: label, session, ...options() }),
}, label);

const mute = (device, ms, by, note) => request('silences', { body: { device, by, note, until: new Date(now() + ms) } });

export const acknowledgeButton = (id, session) => operatorButton('Acknowledge', session, () => ({
  hint: 'Tells others that you have this, and stops its alert from paging again. The finding stays open until the fault ends.',
  submit: ({ by, note }) => request(`findings/${encodeURIComponent(id)}/ack`, { body: { by, note, at: new Date(now()) } }),
}), true);

// Offers the given devices, or takes any name if there are none.
export const silenceButton = (devices, session) => operatorButton('Silence a device', session, () => ({
  hint: 'Holds back alerts about the device and its links. Findings are still saved and shown.',
  fields: [
    field('Device', devices.length
      ? h('select', { name: 'device' }, devices.map((device) => h('option', { value: device }, device)))
      : h('input', { name: 'device', required: true, autocomplete: 'off' })),
    field('For', h('select', { name: 'hours' },
      [[1, '1 hour'], [4, '4 hours'], [24, '1 day'], [168, '1 week']].map(([value, label]) => h('option', { value }, label)))),
  ],
  submit: ({ device, hours, by, note }) => mute(device.trim(), hours * hour, by, note),
}));

export const liftButton = (device, session) => operatorButton('Lift', session, () => ({
  hint: `Alerts about ${device} resume, starting with its open findings.`,
  submit: ({ by, note }) => mute(device, -hour, by, note),
}));

export function copyButton(label, text) {
  const button = h('button', {
    onclick: async () => {
      button.textContent = await navigator.clipboard.writeText(text).then(() => 'Copied', () => 'The browser refused');
      setTimeout(() => { button.textContent = label; }, 1500);
    },
  }, label);
  return button;
}
