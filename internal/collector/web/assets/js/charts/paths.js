// A finding's five-tuples, each with its traced path and the blamed hop marked.
import { copyButton } from '../copy.js';
import { h, note, table, tag } from '../dom.js';
import { linksOf, tupleText } from '../finding.js';
import { plural } from '../format.js';

const shownAtFirst = 8;

function path(route, links) {
  const stops = route?.devices?.length ? route.devices : route?.hops;
  if (!stops?.length) return h('span', { class: 'muted' }, 'not traced');
  const blamed = (i) => !route.clean && links.some((l) => l.from_device === stops[i] && l.to_device === stops[i + 1]);
  return h('span', { class: 'name path' }, stops.map((stop, i) => [
    i > 0 && h('span', { class: blamed(i - 1) ? 'blamed' : 'muted' }, blamed(i - 1) ? ' → ' : ' › '),
    h('span', { class: blamed(i) || blamed(i - 1) ? 'stop blamed' : 'stop', title: !stop && 'This hop did not answer' }, stop || '?'),
  ]));
}

export function pathTable(f) {
  const routes = new Map((f.paths ?? []).map((route) => [tupleText(route.tuple), route]));
  const tracedFirst = (tuples) => (tuples ?? []).map(tupleText).sort((a, b) => routes.has(b) - routes.has(a));
  const [hit, clean] = [tracedFirst(f.tuples), tracedFirst(f.clean_tuples)];
  const rows = (tuples, label, tone) => tuples.map((text) => ({ text, label, tone }));
  const part = (from, to) => table(['', 'Five-tuple', 'Path'],
    [...rows(hit.slice(from, to), 'hit', 'loss'), ...rows(clean.slice(from, to), 'clean', 'good')],
    ({ text, label, tone }) => [tag(label, tone), h('span', { class: 'name tuple' }, text), path(routes.get(text), linksOf(f))],
    { key: (row) => row.text });
  const rest = Math.max(0, hit.length - shownAtFirst) + Math.max(0, clean.length - shownAtFirst);
  return [
    part(0, shownAtFirst),
    rest > 0 && h('details', {}, h('summary', {}, plural(rest, 'more five-tuple')), part(shownAtFirst)),
    clean.length > 0 && note('Clean five-tuples crossed, unharmed, the other links that all the hits share.'),
    h('div', { class: 'buttons' }, copyButton('Copy the hit five-tuples', hit.join('\n'))),
  ];
}
