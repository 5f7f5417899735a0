// Devices under maintenance.
import { liftButton, silenceButton } from '../actions.js';
import { card, h, name, note, region, table } from '../dom.js';
import { deviceHref } from '../finding.js';
import { utc } from '../format.js';

const silences = (mutes, session) => card('Silences', 'A silenced device raises no alerts. Its findings are still saved and shown.',
  mutes.length
    ? table(['Device', 'Until (UTC)', 'By', 'Note', ''], mutes.map((m) => [
      h('a', { href: deviceHref(m.device) }, name(m.device)), utc(m.until), m.by, m.note, liftButton(m.device, session),
    ]))
    : note('No device is silenced.'),
  h('div', { class: 'buttons' }, silenceButton([], session)));

export function silencesView() {
  const { node, show } = region(silences);
  return { node, update: ({ overview, session }) => show(overview.silences, session) };
}
