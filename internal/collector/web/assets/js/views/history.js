// Past and present findings, by time, kind, state and place.
import { field } from '../dialog.js';
import { card, h } from '../dom.js';
import { minuteEnd, minuteStart, now } from '../format.js';
import { refresh } from '../live.js';
import { pager } from '../pager.js';
import { surroundings } from '../standing.js';

const periods = [['', 'Any time'], ['1', 'Last hour'], ['24', 'Last day'], ['168', 'Last week'], ['720', 'Last 30 days'], ['8784', 'Last year']];
const choices = (...values) => [['', 'Any'], ...values.map((value) => [value, value])];

// The collector's filters for what the form holds. A pasted link is looked up by its first end.
function filtersOf({ q, hours, since, until, ...rest }) {
  const recent = hours && new Date(now() - hours * 3600000).toISOString();
  return { ...rest, q: q.split(/<?->|[→↔]/)[0].trim(), since: minuteStart(since) || recent, until: minuteEnd(until) };
}

export function historyView(query) {
  const input = (name, type, attributes) => h('input', { name, type, value: query.get(name), ...attributes });
  const select = (name, options) => h('select', { name }, options.map(([value, label]) =>
    Object.assign(h('option', { selected: value === query.get(name) }, label), { value })));
  const time = { max: '9999-12-31T23:59' };
  const form = h('form', { class: 'filters', onchange: apply, onsubmit: apply },
    field('Find', input('q', 'search', { placeholder: 'device:port, part of a name, or an id' })),
    query.get('device') && field('Device', input('device', 'search')),
    field('Kind', select('kind', choices('loss', 'corruption', 'congestion', 'delay', 'harm', 'host', 'unknown'))),
    field('State', select('state', choices('open', 'closed', 'withdrawn'))),
    field('Period', select('hours', periods)),
    field('From (UTC)', input('since', 'datetime-local', time)), field('To (UTC)', input('until', 'datetime-local', time)),
    h('button', { hidden: true }));
  const list = pager();
  let filters = filtersOf(Object.fromEntries(new FormData(form)));

  // The address changes without a new view, so that the keyboard keeps its place.
  function apply(event) {
    event.preventDefault();
    const { hours, since, until } = form.elements;
    if (event.target === hours) [since.value, until.value] = ['', ''];
    else if (since.value || until.value) hours.value = '';
    const values = [...new FormData(form)];
    history.replaceState(null, '', `#/history?${new URLSearchParams(values.filter(([, value]) => value))}`);
    filters = filtersOf(Object.fromEntries(values));
    refresh();
  }
  return { node: card('History', null, form, list.node), update: ({ overview }) => list.show(filters, surroundings(overview)) };
}
