// What an operator can save: an acknowledgement, a silence, and the lifting of one.
import { Refusal, request } from './api.js';
import { ask, field } from './dialog.js';
import { h, name } from './dom.js';
import { harm, subject } from './finding.js';
import { now } from './format.js';

const hour = 3600000;
const lengths = [[1, '1 hour'], [4, '4 hours'], [24, '1 day'], [168, '1 week']];

export const operatorButton = (label, session, attributes) => h('button', {
  'data-key': label, ...attributes, ...(!session.operator && { disabled: true, title: 'This needs operator.pem as the credentials' }),
}, label);

const askButton = (label, session, options, primary) =>
  operatorButton(label, session, { class: primary && 'primary', onclick: () => ask({ title: label, session, ...options() }) });

export const acknowledgeButton = (f, session) => askButton('Acknowledge', session, () => ({
  hint: 'Tells others that you have this, and stops its alert from paging again. The finding stays open until the fault ends.',
  fields: h('p', {}, subject(f), h('br'), `${harm(f)}, finding `, name(f.id)),
  submit: ({ by, note }) => request(`findings/${encodeURIComponent(f.id)}/ack`, { body: { by, note, at: new Date(now()) } }),
}), true);

// The most findings that one request takes.
const mostAcks = 500;

async function acknowledgeChosen({ by, note, ...boxes }) {
  const ids = Object.values(boxes);
  if (!ids.length) throw new Refusal(400, 'choose at least one finding');
  while (ids.length) await request('findings/ack', { body: { findings: ids.splice(0, mostAcks), by, note } });
}

const choice = (f, i) => h('label', {},
  h('input', { type: 'checkbox', name: `finding-${i}`, value: f.id, checked: true }), h('span', {}, subject(f), ` ${harm(f)}`));

function chooseAll({ target }) {
  for (const box of target.form.querySelectorAll('.choices input')) box.checked = target.checked;
}

// The dialog lists the findings as they were when it opened, so one that comes meanwhile is not taken unseen.
export const acknowledgeTogetherButton = (findings, session) => askButton('Acknowledge together', session, () => ({
  hint: 'Tells others that you have these, and stops their alerts from paging again.',
  fields: [
    h('label', { class: 'all' }, h('input', { type: 'checkbox', checked: true, onclick: chooseAll }), `All ${findings.length}`),
    h('div', { class: 'choices' }, findings.map(choice)),
  ],
  submit: acknowledgeChosen,
}));

// A target is { device, port }, where no port means the whole device.
export const targetText = ({ device, port }) => (port ? `${device}:${port}` : device);

// The port goes in the device's name. A leader of version 0.1 refuses that, where it would ignore a field and silence the whole switch.
// A length of 0 lifts. Older collectors go by until.
const mute = (target, ms, by, note) =>
  request('silences', { body: { device: targetText(target), by, note, seconds: ms / 1000, until: new Date(ms && now() + ms) } });

const targetFields = (targets) => (targets.length
  ? field('What', h('select', { name: 'target' }, targets.map((t, i) => h('option', { value: i }, t.port ? targetText(t) : `All of ${t.device}`))))
  : [
    field('Device', h('input', { name: 'device', required: true, autocomplete: 'off' })),
    field('Port', h('input', { name: 'port', autocomplete: 'off', placeholder: 'All ports' })),
  ]);

// Offers the given targets, or takes any if there are none.
export const silenceButton = (targets, session) => askButton('Silence', session, () => ({
  hint: 'Holds back alerts about one port’s cable, or about a whole device. Findings are still saved and shown.',
  fields: [targetFields(targets), field('For', h('select', { name: 'hours' }, lengths.map(([value, label]) => h('option', { value }, label))))],
  submit: ({ target, device, port, hours, by, note }) => mute(targets[target] ?? { device: device.trim(), port: port.trim() }, hours * hour, by, note),
}));

export const liftButton = (target, session) => askButton('Lift', session, () => ({
  hint: `Lifts every silence of ${targetText(target)}. Its alerts resume, starting with its open findings.`,
  submit: ({ by, note }) => mute(target, 0, by, note),
}));
