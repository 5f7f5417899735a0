// Recent loss and round-trip times between racks.
import { rackMap } from '../charts/rackmap.js';
import { card, h, loaded, name, note, table } from '../dom.js';
import { count, percent, plural } from '../format.js';
import { latest } from '../live.js';

const ms = (n) => `${n.toLocaleString('en', { maximumSignificantDigits: 3 })} ms`;

const lossScale = {
  value: (p) => p.rate,
  steps: [1e-5, 1e-4, 1e-3, 1e-2],
  colours: ['#fde3a7', '#fbb45c', '#f27b35', '#d93a2b', '#8f1230'],
  format: percent,
  describe: (p) => `${percent(p.rate)}, ${plural(p.lost, 'probe')} lost`,
  blank: 'no loss reported',
};

// Probes go unanswered now and then, as when an agent restarts. A pair below this share is shown as the slowest.
const wellReached = 0.9;

const latencyScale = {
  value: (p) => (p.reached < wellReached ? 1e9 * (2 - p.reached) : p.p99_ms),
  steps: [0.25, 1, 4, 16, 1e9],
  colours: ['#d3e5f7', '#97c1ea', '#5593d6', '#2159c4', '#12285f', '#d93a2b'],
  format: (step) => (step < 1e9 ? ms(step) : `unanswered: ${percent(1 - wellReached)}`),
  describe: (p) => `${p.samples ? `p50 ${ms(p.p50_ms)}, p99 ${ms(p.p99_ms)}, ` : ''}${percent(p.reached)} answered`,
  blank: 'not measured',
};

const worst = (pairs, scale) => pairs.toSorted((a, b) => scale.value(b) - scale.value(a));

const key = (p) => `${p.from} ${p.to}`;

function loss({ racks, loss: pairs }) {
  return h('div', { class: 'beside' },
    card('Loss in the last minute, rack to rack', null, rackMap(racks ?? [], pairs ?? [], lossScale),
      note('A row points to the sending rack’s links, a column to the receiving rack’s, and a block to the tiers above.')),
    card('Worst pairs', null, pairs?.length
      ? table(['From', 'To', '>Lost', '>Loss'], worst(pairs, lossScale),
        (p) => [name(racks[p.from]), name(racks[p.to]), count(p.lost), percent(p.rate)], { key, limit: 20 })
      : note('No loss was reported.')));
}

// A large fleet's reply has no pairs, unless it is for one rack.
function latency({ racks, pairs, by_rack: byRack, reach }, from) {
  const rack = (i) => h('a', { href: `#/latency?${new URLSearchParams({ rack: racks[i] })}` }, name(racks[i]));
  const times = (title, hint, list, limit) => card(title, hint, list?.length
    ? table(['From', 'To', '>p50', '>p99', '>Answered'], worst(list, latencyScale), (p) =>
      [rack(p.from), p.to < 0 ? 'all' : rack(p.to), ...[p.p50_ms, p.p99_ms].map((time) => (p.samples ? ms(time) : '–')), percent(p.reached)], { key, limit })
    : note('Nothing has been measured lately.'));
  if (from) return times(`Round trips from ${from}`, 'The slowest come first.', pairs, 500);
  const unreached = (reach ?? []).filter((r) => r.reached < wellReached).sort((a, b) => a.reached - b.reached);
  const slowestRacks = [
    unreached.length > 0 && card('Racks that others do not reach', null,
      table(['Rack', '>Answered'], unreached, (r) => [rack(r.rack), percent(r.reached)], { key: (r) => r.rack })),
    times('Slowest racks', 'Click one for its round trips to each of the others.', byRack, pairs?.length ? 10 : 100),
  ];
  return !pairs?.length ? slowestRacks : h('div', { class: 'beside' },
    card('Round trips between racks, 99th percentile', null, rackMap(racks, pairs, latencyScale),
      note('From the sending of probes to the arrival of their acknowledgement, less the peer’s wait.')),
    h('div', { class: 'stack' }, times('Slowest pairs', null, pairs, 10), slowestRacks));
}

export function lossView() {
  const { node, show } = loaded('The loss map', loss);
  return { node: h('div', { class: 'stack' }, node), update: () => show(latest('loss', 5000)) };
}

export function latencyView(query) {
  const [{ node, show }, rack] = [loaded('The round-trip times', latency), query.get('rack')];
  const path = rack ? `latency?${new URLSearchParams({ rack })}` : 'latency';
  return { node: h('div', { class: 'stack' }, node), update: () => show(latest(path, 10000), rack) };
}
