// One finding: first what to drain, then the evidence.
import { acknowledgeButton, copyButton, silenceButton } from '../actions.js';
import { fabricPicture } from '../charts/fabric.js';
import { flipMap } from '../charts/flips.js';
import { pathTable } from '../charts/paths.js';
import { rivalBars } from '../charts/rivals.js';
import { timeline } from '../charts/timeline.js';
import { card, h, name, note, region, shortTable } from '../dom.js';
import { deviceHref, harm, isLinkFault, linkLine, linksOf, linkText, subject, tags, tone } from '../finding.js';
import { ago, count, duration, plural, utc } from '../format.js';
import { fabric, latest } from '../live.js';

const port = (role, device, portName) => h('div', { class: 'port' },
  h('small', {}, role), h('a', { href: deviceHref(device), title: 'Other findings on this device' }, device), h('span', {}, portName));

// Takes only what names the place, so that a growing count does not redraw text that someone is selecting.
function place(f) {
  if (f.link) {
    const l = f.link;
    return h('h1', { class: 'cable' }, port('Leaves', l.from_device, l.from_port), h('i', { 'aria-label': 'to' }), port('Enters', l.to_device, l.to_port));
  }
  const suspects = linksOf(f);
  const list = h('ul', { class: 'suspects' }, suspects.map((l) => h('li', {}, linkLine(l))));
  if (f.device) return [h('h1', {}, subject(f)), h('details', {}, h('summary', {}, plural(suspects.length, 'link')), list)];
  if (f.host || !suspects.length) return [h('h1', {}, subject(f)), suspects.length > 0 && list];
  if (suspects.length === 1) return [h('h1', {}, 'Suspected, but not yet certain'), list];
  return [h('h1', {}, `One of these ${suspects.length} links`), note('The evidence cannot tell them apart.'), list];
}

function buttons(f, session) {
  const devices = f.device || f.host ? [f.device ?? f.host] : [...new Set(linksOf(f).flatMap((l) => [l.from_device, l.to_device]))];
  return h('div', { class: 'buttons' },
    !f.acknowledged && acknowledgeButton(f.id, session),
    devices.length > 0 && silenceButton(devices, session),
    f.link && copyButton('Copy link name', linkText(f.link).replace('→', '->')));
}

function facts(f) {
  const fact = (label, ...value) => h('div', {}, h('dt', {}, label), h('dd', {}, value));
  const ack = f.acknowledged;
  return h('dl', { class: 'facts' },
    fact('Began', `${utc(f.started, 2)} UTC`),
    fact('Last seen', ago(f.last_seen)),
    fact('Lasted', duration(Date.parse(f.last_seen) - Date.parse(f.started))),
    f.harmed > 0 && fact('Harmed', `${plural(f.harmed, 'probe')} in ${plural(f.hits ?? 0, 'train')}`),
    f.classes?.length > 0 && fact('DSCP', f.classes.join(', ')),
    fact('Finding', name(f.id)),
    ack && fact('Acknowledged', ago(ack.at), ` by ${ack.by}`, ack.note && `: ${ack.note}`));
}

const status = (f, silenced) => h('p', { class: 'status' }, h('b', { class: `harm ${tone(f)}` }, harm(f)),
  tags(f, silenced),
  f.state === 'closed' && isLinkFault(f) && 'The harm has stopped. That does not show that anything was repaired.',
  f.state === 'withdrawn' && 'Later evidence took this back. Do not act on it.',
  !isLinkFault(f) && 'No link is blamed for this.');

const why = (f) => (f.why || f.rivals?.length > 0) &&
  card(f.link ? 'Why this port' : 'Why', null, f.why && h('p', {}, f.why), f.rivals?.length > 0 && rivalBars(f));

const witnesses = (list) => list?.length > 0 && card('Onset', 'On each receiver’s own clock, to compare with its logs. UTC.',
  shortTable(['Receiver', 'First loss', 'Likely switch-on', 'No earlier than (99%)'], list,
    (w) => [name(w.receiver), utc(w.first_loss, 3), utc(w.onset, 3), utc(w.onset_earliest, 3)], 20));

export function findingView(_, id) {
  const [top, where, actions, figures] = [region(status), region(place), region(buttons), region(facts)];
  const charts = region((f) => h('div', { class: 'beside even' }, why(f),
    f.timeline?.length > 0 && card('Timeline', `${count(f.harmed)} harmed probes, UTC`, timeline(f))));
  const flips = region((list) => list?.length > 0 && card('Flipped bits', 'Each column is a byte. Bit 0 is the lowest.', flipMap(list)));
  const paths = region((f) => f.tuples?.length > 0 && card('Five-tuples and their paths', null, pathTable(f)));
  const [onset, picture] = [region(witnesses), fabricPicture()];
  const problem = region((error) => error && h('p', { class: 'notice' }, error));
  const hero = h('section', { class: 'card hero' }, h('div', { class: 'hero-head' }, top.node, actions.node), where.node, figures.node);
  const body = h('div', { class: 'stack', hidden: true }, hero, charts.node, flips.node, picture.node, paths.node, onset.node);

  function update({ overview, session }) {
    const { value: f, error } = latest(`findings/${id}`, 1500);
    problem.show(error && (error.status === 404 ? 'There is no such finding. It may be older than the collector keeps.' : `This finding could not be brought up to date: ${error.message}`));
    body.hidden = !f;
    if (!f) return;
    const { link, suspects, device, host, acknowledged, tuples } = f;
    hero.className = `card hero ${tone(f)}`;
    top.show(f, overview.silenced.includes(f.id));
    where.show({ link, suspects, device, host, tuples: linksOf(f).length ? [] : tuples?.slice(0, 1) });
    actions.show({ id: f.id, link, suspects, device, host, acknowledged }, session);
    figures.show(f);
    charts.show(f);
    flips.show(f.flips);
    picture.node.hidden = !linksOf(f).length;
    if (!picture.node.hidden) picture.show(fabric(), [f]);
    paths.show({ link, suspects, tuples, clean_tuples: f.clean_tuples, paths: f.paths });
    onset.show(f.witnesses);
  }
  return { node: h('div', { class: 'stack' }, problem.node, body), update };
}
