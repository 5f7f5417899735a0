// Was it the network? What is known of the paths between two hosts, in a span of time.
import { field } from '../dialog.js';
import { card, h, name, note, region, table, tag } from '../dom.js';
import { harm, href, subject } from '../finding.js';
import { count, minuteEnd, minuteStart, utc } from '../format.js';
import { latest, refresh } from '../live.js';
import { surroundings, tags, withLaterHarm } from '../standing.js';

export const outcomeOf = (outcome) => ({ clean: ['good', 'Clean'], harmed: ['loss', 'Harmed'] }[outcome] ?? ['warn', 'Cannot say']);

const bearings = { harmed: ['on a path', 'loss'], maybe: ['perhaps on a path', 'warn'], host: ['about a host', ''] };

export const relevantCard = (list, around) => list.length > 0 && card('Findings', null, table(['Where', 'What', 'Bearing', 'Began (UTC)', 'Last seen', ''], list, (f) => [
  h('a', { href: href(f), class: 'row-link', draggable: 'false' }, subject(f)), harm(f), tag(...bearings[f.bearing] ?? [f.bearing]),
  utc(f.started), utc(f.last_seen), tags(f, around),
], { key: (f) => f.id, limit: Infinity }));

const unwatched = (list) => list.length > 0 && card('Not watched', 'Harm could have gone unseen here.', table(['What', 'Why', 'From (UTC)', 'Until'], list,
  (u) => [[u.what ? name(u.what) : 'Everything', u.others > 0 && ` and ${count(u.others)} more`], u.why, utc(u.from), utc(u.until)], { limit: Infinity }));

// An answer that could not be renewed is not shown: a late report may have changed it.
function answer(asked, reply, problem, around) {
  if (!asked) return note('Give two hosts, by name or address.');
  if (problem) return h('p', { class: 'notice', role: 'alert' }, `No answer: ${problem}`);
  if (!reply) return note('Loading…');
  const [tone, word] = outcomeOf(reply.outcome);
  return [
    h('section', { class: `verdict ${tone}` }, h('div', {},
      h('h1', {}, `${word}: ${reply.a} ↔ ${reply.b}`),
      h('p', {}, `From ${utc(reply.since)} to ${utc(reply.until)} UTC. ${reply.summary}`, reply.pending && ' This answer will update itself.'),
      reply.traffic && reply.outcome !== 'harmed' && h('p', {}, reply.traffic.summary))),
    relevantCard(reply.findings ?? [], around), unwatched(reply.unwatched ?? []), reply.more && note('A list was cut short. The answer rests on all of it.'),
  ];
}

function pathOf({ a, b, since, until }) {
  const query = Object.entries({ a: a.trim(), b: b.trim(), since: minuteStart(since), until: minuteEnd(until) }).filter(([, value]) => value);
  return a.trim() && b.trim() && `between?${new URLSearchParams(query)}`;
}

export function betweenView(query) {
  const input = (key, type, attributes) => h('input', { name: key, type, value: query.get(key), ...attributes });
  const [host, time] = [{ required: true, placeholder: 'name or address' }, { max: '9999-12-31T23:59' }];
  const form = h('form', { class: 'filters', onsubmit: ask },
    field('Host', input('a', 'search', host)), field('Other host', input('b', 'search', host)),
    field('From (UTC)', input('since', 'datetime-local', time)), field('To (UTC)', input('until', 'datetime-local', time)),
    h('button', { class: 'primary' }, 'Ask'));
  const result = region(answer);
  let path = pathOf(Object.fromEntries(new FormData(form)));

  function ask(event) {
    event.preventDefault();
    const values = [...new FormData(form)];
    history.replaceState(null, '', `#/between?${new URLSearchParams(values.filter(([, value]) => value))}`);
    path = pathOf(Object.fromEntries(values));
    refresh();
  }

  function update({ overview }) {
    const { value, error } = path ? latest(path, 5000) : {};
    result.show(path, value, error?.message, withLaterHarm(surroundings(overview), value?.findings ?? []));
  }
  return { node: h('div', { class: 'stack' }, card('Was it the network?', 'Every path between two hosts, either way. Without times, the last 5 minutes.', form), result.node), update };
}
