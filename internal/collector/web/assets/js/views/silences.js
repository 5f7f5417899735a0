// Ports and devices under maintenance.
import { liftButton, silenceButton, targetText } from '../actions.js';
import { card, h, loaded, name, note, region, table } from '../dom.js';
import { deviceHref, portHref, remark } from '../finding.js';
import { utc } from '../format.js';
import { latest } from '../live.js';

const target = (m) => h('a', { href: m.port ? portHref(m.device, m.port) : deviceHref(m.device) }, name(targetText(m)));

const key = (m) => `${targetText(m)} ${m.since}`;

export const silenceTable = (mutes, session) => table(['Silenced', 'Until (UTC)', 'By', 'Note', ''], mutes,
  (m) => [target(m), utc(m.until), m.by, h('span', { class: 'remark' }, m.note), liftButton(m, session)], { key, limit: Infinity });

const silences = (mutes, session) => card('Silences', 'What is silenced raises no alerts. Its findings are still saved and shown.',
  mutes.length ? silenceTable(mutes, session) : note('Nothing is silenced.'),
  h('div', { class: 'buttons' }, silenceButton([], session)));

const ended = (mutes) => mutes.length > 0 && card('Ended', null, table(['Silenced', 'Until (UTC)', 'Set', 'Lifted'], mutes,
  (m) => [target(m), utc(m.until), ...[m, m.lifted].map((r) => r && h('span', { class: 'remark' }, remark(r)))], { key }));

export function silencesView() {
  const [current, past] = [region(silences), loaded('The ended silences', ended)];
  function update({ overview, session }) {
    current.show(overview.silences, session);
    past.show(latest('silences?ended=true', 10000));
  }
  return { node: h('div', { class: 'stack' }, current.node, past.node), update };
}
