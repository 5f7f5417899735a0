// One finding: first what to drain, then the evidence.
import { acknowledgeButton, silenceButton } from '../actions.js';
import { fabricPicture } from '../charts/fabric.js';
import { allFlips, flipMap } from '../charts/flips.js';
import { pathTable } from '../charts/paths.js';
import { rivalBars } from '../charts/rivals.js';
import { timeline } from '../charts/timeline.js';
import { copyButton, ticket } from '../copy.js';
import { card, h, name, note, region, table, tag } from '../dom.js';
import {
  acknowledgementsOf, harm, isCable, isLinkFault, lastSeen, linkAnchor, linksOf, linkText, peakText, rangeText, remark,
  sizeText, subject, tone, wordsOf,
} from '../finding.js';
import { ago, count, duration, percent, plural, utc } from '../format.js';
import { impactCard } from '../impact.js';
import { latest } from '../live.js';
import { withLaterHarm, caveat, surroundings, tags } from '../standing.js';
import { verifier } from '../verify.js';
import { cable, silenceTargets } from './link.js';

function place(f) {
  const suspects = linksOf(f);
  const orHost = f.host && isLinkFault(f) && note('Or inside ', name(f.host), ', where a drop would leave no trace in its counters.');
  if (f.link || isCable(f)) return [cable(suspects[0], isCable(f)), orHost];
  const list = h('ul', { class: 'suspects' }, suspects.map((l) => h('li', { 'data-key': linkText(l) }, linkAnchor(l))));
  if (f.device) return [h('h1', {}, subject(f)), suspects.length > 0 && h('details', {}, h('summary', {}, plural(suspects.length, 'link')), list)];
  if (f.host || !suspects.length) return [h('h1', {}, subject(f)), suspects.length > 0 && list];
  if (suspects.length === 1) return [h('h1', {}, 'Suspected, but not yet certain'), list];
  return [h('h1', {}, `One of these ${suspects.length} links`), note('The evidence cannot tell them apart.'), list];
}

function buttons(f, around, session, tests) {
  const whole = f.device ?? (!isLinkFault(f) && f.host);
  const targets = whole ? [{ device: whole }] : silenceTargets(linksOf(f));
  return h('div', { class: 'buttons' },
    !f.acknowledged && acknowledgeButton(f, session),
    linksOf(f).length > 0 && tests.button(session),
    targets.length > 0 && silenceButton(targets, session),
    copyButton('Copy for a ticket', ticket(f, around)));
}

function facts(f) {
  const fact = (label, ...value) => h('div', { 'data-key': label }, h('dt', {}, label), h('dd', {}, value));
  return h('dl', { class: 'facts' },
    fact('Began', `${utc(f.started, 2)} UTC`),
    fact('Last seen', lastSeen(f)),
    fact('Lasted', duration(Date.parse(f.last_seen) - Date.parse(f.started))),
    rangeText(f) && fact(`${wordsOf(f).share}, 95% range`, rangeText(f)),
    peakText(f) && fact(`${wordsOf(f).share} at its peak`, peakText(f)),
    f.harmed > 0 && fact('Harmed', `${plural(f.harmed, 'probe')}, in ${plural(f.hits ?? 0, 'hit')}`),
    f.classes?.length > 0 && fact('DSCP', f.classes.join(', ')),
    linksOf(f).length > 0 && fact('Confirmed', f.confirmed ? 'Yes, by later probes on other five-tuples' : 'No'),
    fact('Finding', name(f.id)),
    acknowledgementsOf(f).map((ack) => fact('Acknowledged', ago(ack.at), ` ${remark(ack)}`)));
}

const hero = (f, around, session, tests) => h('section', { class: `card hero ${tone(f)}` },
  h('div', { class: 'hero-head' },
    h('p', { class: 'status' }, h('b', { class: `harm ${tone(f)}` }, harm(f)), tag(f.severity, tone(f)), tags(f, around)),
    buttons(f, around, session, tests)),
  place(f), caveat(f, around) && h('p', { class: 'caveat' }, caveat(f, around)), facts(f));

const why = (f) => (f.why || f.rivals?.length > 0) &&
  card(f.link ? 'Why this port' : 'Why', null, f.why && h('p', {}, f.why), f.rivals?.length > 0 && rivalBars(f));

const unreachable = (list) => list?.length > 0 && card('Who cannot reach whom', 'On some paths or on all. A rack goes by its switch’s name.',
  table(['From', 'To'], list, (r) => [name(r.from), name(r.to)], { key: (r) => `${r.from} ${r.to}`, limit: 32 }));

const sizes = (f) => f.sizes?.length > 0 && card(`${wordsOf(f).share} by packet size`,
  f.by_size && (f.kind === 'loss' ? 'Size decides what is lost. Check the MTU at both ends, and the error counters.' : 'Size decides what is harmed.'),
  table(['IP length', `>${wordsOf(f).harmed}`, '>Share'], f.sizes, (s) => [sizeText(s), count(s.harmed), percent(s.loss_rate)], { key: sizeText }));

const evidence = (f) => [
  h('div', { class: 'beside even' }, why(f), f.timeline?.length > 0 && card('Timeline', `${count(f.harmed)} harmed probes, UTC`, timeline(f))),
  h('div', { class: 'beside even' }, unreachable(f.unreachable), sizes(f)),
  f.flips?.length > 0 && card('Flipped bits', 'Each column is a byte. Bit 0 is the lowest.', flipMap(allFlips(f))),
  f.tuples?.length > 0 && card('Five-tuples and their paths', null, pathTable(f)),
  f.witnesses?.length > 0 && card('Onset', 'On each receiver’s own clock, to compare with its logs. UTC.',
    table(['Receiver', 'First harm', 'Likely switch-on', 'No earlier than (99%)'], f.witnesses,
      (w) => [name(w.receiver), utc(w.first_loss, 3), utc(w.onset, 3), utc(w.onset_earliest, 3)], { key: (w) => w.receiver, limit: 20 })),
];

export function findingView(_, escaped) {
  const id = new URLSearchParams(`id=${escaped}`).get('id'); // which, unlike decodeURIComponent, takes a bad escape as it is
  const [tests, impact] = [verifier({ finding: id }), impactCard({ finding: id })];
  const [top, rest, picture] = [region((...args) => hero(...args, tests)), region(evidence), fabricPicture()];
  const problem = region((error) => error && h('p', { class: 'notice' }, error));
  const body = h('div', { class: 'stack', hidden: true }, top.node, tests.node, impact.node, rest.node, picture.node);

  function update({ overview, session }) {
    const { value: f, error } = latest(`findings/${encodeURIComponent(id)}`, 1500);
    problem.show(error && (error.status === 404 ? 'There is no such finding. It may be older than the collector keeps.' : `This finding could not be brought up to date: ${error.message}`));
    body.hidden = !f;
    if (!f) return;
    const around = withLaterHarm(surroundings(overview), [f]);
    top.show(f, around, session);
    tests.show(f.verified ?? [], [f, ...around.faults.filter((other) => other.id !== f.id)]);
    impact.show(isLinkFault(f) && linksOf(f).length > 0 && f.state !== 'withdrawn');
    rest.show(f);
    picture.node.hidden = !linksOf(f).length;
    if (!picture.node.hidden) picture.show([f]);
  }
  return { node: h('div', { class: 'stack' }, problem.node, body), update };
}
