// Recent one-way loss between racks.
import { lossMap } from '../charts/lossmap.js';
import { card, h, name, note, region, table } from '../dom.js';
import { count, percent } from '../format.js';
import { latest } from '../live.js';

function loss(reply, problem) {
  if (problem) return note(`The loss map could not be loaded: ${problem}`);
  if (!reply) return note('Loading…');
  const [racks, pairs] = [reply.racks ?? [], reply.loss ?? []];
  const worst = pairs.toSorted((a, b) => b.rate - a.rate).slice(0, 20);
  return h('div', { class: 'beside' },
    card('Loss in the last minute, rack to rack', null, lossMap(racks, pairs),
      note('A row points to the sending rack’s links, a column to the receiving rack’s, and a block to the tiers above.')),
    card('Worst pairs', null, worst.length
      ? table(['From', 'To', '>Lost', '>Loss'], worst.map((p) => [name(racks[p.from]), name(racks[p.to]), count(p.lost), percent(p.rate)]))
      : note('No loss was reported.')));
}

export function lossView() {
  const { node, show } = region(loss);
  function update() {
    const { value, error } = latest('loss', 5000);
    show(value, error?.message);
  }
  return { node, update };
}
