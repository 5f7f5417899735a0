// Past and present findings, by time, kind and device.
import { card, h, note, region } from '../dom.js';
import { now } from '../format.js';
import { newestFirst, pastTable } from '../lists.js';
import { latest } from '../live.js';

const limit = 200;
const periods = [['24', 'Last day'], ['168', 'Last week'], ['720', 'Last 30 days'], ['8784', 'Last year']];
const kinds = [['', 'Every kind'], ...['loss', 'corruption', 'delay', 'host', 'unknown'].map((kind) => [kind, kind])];

// The request for the newest findings that fit. It stays the same for ten minutes, so that its reply can be kept.
function historyPath({ hours, ...filters }) {
  const since = new Date(Math.floor(now() / 600000) * 600000 - hours * 3600000).toISOString();
  return `findings?${new URLSearchParams(Object.entries({ since, ...filters }).filter(([, value]) => value))}`;
}

const select = (name, options, chosen) => h('select', { name, 'aria-label': name },
  options.map(([value, label]) => Object.assign(h('option', { selected: value === chosen }, label), { value })));

export function historyView(query) {
  const hours = periods.some(([value]) => value === query.get('hours')) ? query.get('hours') : '168';
  const [kind, device] = [query.get('kind') ?? '', query.get('device')?.trim() ?? ''];
  const apply = (event) => {
    event.preventDefault();
    location.hash = `#/history?${new URLSearchParams(new FormData(form))}`;
  };
  const form = h('form', { class: 'filters', onchange: apply, onsubmit: apply },
    select('hours', periods, hours), select('kind', kinds, kind),
    h('input', { name: 'device', type: 'search', placeholder: 'Switch or host', 'aria-label': 'device', value: device }));
  const list = region((findings, problem, silenced) => {
    if (problem) return note(`The findings could not be loaded: ${problem}`);
    if (findings === undefined) return note('Loading…');
    if (!findings?.length) return note('No finding fits.');
    return [pastTable(newestFirst(findings), silenced, limit), findings.length >= limit && note(`These are the newest ${limit}. Narrow the search to see others.`)];
  });
  function update({ overview }) {
    const { value, error } = latest(historyPath({ hours, kind, device, limit }), 5000);
    list.show(value, error?.message, overview.silenced);
  }
  return { node: card('History', null, form, list.node), update };
}
