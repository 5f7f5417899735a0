// What keeps failing? Bad minutes for each group of hosts, and the places that were harmed.
import { card, h, loaded, name, note, svg, table } from '../dom.js';
import { href, subject } from '../finding.js';
import { count, duration, now, percent, utc } from '../format.js';
import { latest } from '../live.js';

const spans = [[1, 'Day'], [7, 'Week'], [30, 'Month'], [365, 'Year']];

// A plot's height is 1. A bar that is not empty never vanishes, and one of unwatched time hangs from the top.
function bar(x, share, look) {
  const height = Math.max(share, 0.06);
  return share > 0 && svg('rect', { x, y: look === 'unwatched' ? 0 : 1 - height, width: 0.85, height, class: look });
}

const plot = (series, bars) => svg('svg', { class: 'series', viewBox: `0 0 ${series.length} 1`, preserveAspectRatio: 'none' }, series.map(bars));

const ms = (g, value) => (g.round_trips ? `${value.toLocaleString('en', { maximumSignificantDigits: 2 })} ms` : '–');

const groups = ({ groups: list, by, step_seconds: step }) => card('Minutes', 'Unwatched minutes are grey, and never count as good.',
  table([by ?? 'Group', '>Hosts', '>Bad', '>Good', '>Unwatched', '>Round trip, median', '>99%', ''], list, (g) => [
    name(g.name), count(g.hosts), count(g.bad_minutes), count(g.good_minutes), count(g.unwatched_minutes), ms(g, g.p50_ms), ms(g, g.p99_ms),
    plot(g.bad, (bad, i) => [bar(i, (60 * g.unwatched[i]) / step, 'unwatched'), bar(i, (60 * bad) / step, 'bad')]),
  ], { key: (g) => g.name, limit: 500 }));

const places = (title, hint, list) => card(title, hint, list.length === 0 ? note('None.')
  : table(['Where', '>Loss', '>For', '>Episodes', '>Growth', ''], list, (p) => [
    p.findings.length === 0 ? subject(p) : h('a', { href: href({ id: p.findings.at(-1) }), class: 'row-link' }, subject(p)),
    percent(p.loss_rate), duration(1000 * p.harmed_seconds), count(p.episodes), p.growth ? `${p.growth.toFixed(1)}×` : '–',
    plot(p.rates, (rate, i) => bar(i, rate / Math.max(...p.rates), 'bad')),
  ], { key: (p) => p.findings[0] ?? JSON.stringify(p.link ?? p.suspects) }));

export function reviewView(query) {
  const [days, by] = [Number(query.get('days')) || 30, query.get('by') ?? ''];
  const choice = (label, chosen, change) => h('a', {
    class: `tag ${chosen ? 'taken' : ''}`, href: `#/review?${new URLSearchParams({ days, by, ...change })}`,
  }, label);
  const result = loaded('The review', (r) => [
    card('What keeps failing?', `From ${utc(r.since)} to ${utc(r.until)} UTC.`,
      h('p', {}, spans.map(([n, label]) => choice(label, n === days, { days: n })),
        r.columns.length > 0 && [' by ', r.columns.map((column) => choice(column, column === r.by, { by: column }))])),
    groups(r),
    places('Worst', `Of ${count(r.places)} that lost or corrupted packets, by loss times duration.`, r.worst),
    places('Repeats', null, r.repeats),
    places('Getting worse', 'Their loss has at least tripled.', r.worsening),
    places('Faint loss', 'It is too faint for a finding, and stands out over hours.', r.faint ?? []),
  ]);
  let path; // which is made once the collector's clock is known
  function update() {
    path ??= `review?${new URLSearchParams({ since: new Date(now() - Math.min(Math.abs(days), 3650) * 864e5).toISOString(), by })}`;
    result.show(latest(path, 60000));
  }
  return { node: h('div', { class: 'stack' }, result.node), update };
}
