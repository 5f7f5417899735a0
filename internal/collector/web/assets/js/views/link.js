// One cable: how well it is watched, its tests and its findings.
import { silenceButton } from '../actions.js';
import { card, h, loaded, name, note, region } from '../dom.js';
import { deviceHref, portHref } from '../finding.js';
import { impactCard } from '../impact.js';
import { latest } from '../live.js';
import { pager } from '../pager.js';
import { surroundings } from '../standing.js';
import { verifier } from '../verify.js';
import { rateTable } from './coverage.js';
import { silenceTable } from './silences.js';

const end = (role, device, port) => h('div', { class: 'port' }, role && h('small', {}, role),
  h('a', { href: deviceHref(device), title: 'Findings on this device' }, device),
  h('a', { class: 'port-name', href: portHref(device, port), title: 'The history of this link' }, port));

// A link's two ends in large letters, with an arrow one way or both.
export const cable = (l, both) => h('h1', { class: 'cable' },
  end(!both && 'Leaves', l.from_device, l.from_port), h('i', { class: both && 'both', 'aria-label': both ? 'and' : 'to' }),
  end(!both && 'Enters', l.to_device, l.to_port));

const endsOf = (l) => [{ device: l.from_device, port: l.from_port }, { device: l.to_device, port: l.to_port }];

// What could be silenced to cover some links: one of their ports, or one of their devices.
export function silenceTargets(links) {
  const ports = [...new Map(links.flatMap(endsOf).map((t) => [JSON.stringify(t), t])).values()];
  return [...ports, ...[...new Set(ports.map((t) => t.device))].map((device) => ({ device }))];
}

export function linkView(query) {
  const [device, port] = [query.get('device') ?? '', query.get('port') ?? ''];
  const [tests, impact, findings] = [verifier({ device, port }), impactCard({ device, port }), pager()];
  const head = loaded('The link', ({ ports }, session) => (ports.length && device
    ? [cable(ports[0], true), h('div', { class: 'buttons' }, tests.button(session), silenceButton(silenceTargets(ports), session)), rateTable(ports)]
    : [h('h1', {}, name(`${device}:${port}`)), note('The topology has no such port now.')]));
  const silences = region((mutes, session) => mutes.length > 0 && card('Silences', null, silenceTable(mutes, session)));

  function update({ overview, session }) {
    const reply = latest(`coverage?${new URLSearchParams({ device, port })}`, 5000);
    const ends = (reply.value?.ports ?? []).flatMap(endsOf);
    const isHere = (t) => ends.some((e) => e.device === t.device && (!t.port || e.port === t.port));
    head.show(reply, session);
    impact.show(Boolean(device && port) && ends.length > 0);
    silences.show(overview.silences.filter(isHere), session);
    const around = surroundings(overview);
    const listed = findings.show({ q: `${device}:${port}` }, around);
    const saved = listed.flatMap((f) => f.verified ?? []).filter((test) => test.directions?.some((d) => endsOf(d.link).some(isHere)));
    tests.show([...saved, ...reply.value?.tests ?? []], [...listed, ...around.faults.filter((f) => !listed.some(({ id }) => id === f.id))]);
  }
  return { node: h('div', { class: 'stack' }, h('section', { class: 'card hero' }, head.node), silences.node, tests.node, impact.node, card('History', null, findings.node)), update };
}
