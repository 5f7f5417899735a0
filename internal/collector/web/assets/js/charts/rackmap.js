// A square of senders by receivers. It is a canvas because 208 racks already make 43,000 cells.
import { h, note } from '../dom.js';
import { naturally } from '../format.js';

// Past this many racks, a cell holds several and shows the worst, so that one bad pair is never lost to scaling.
const maxCells = 300;
const maxLabels = 24;

function legend({ colours, steps, format }) {
  return h('div', { class: 'legend' }, colours.map((fill, i) => {
    const key = h('i', { class: 'key' });
    key.style.background = fill;
    return h('span', {}, key, i ? `${format(steps[i - 1])} or more` : `under ${format(steps[0])}`);
  }));
}

// A scale has a value(pair), the steps between its colours, a format for those, describe(pair), and the text for a blank cell.
export function rackMap(racks, pairs, scale) {
  if (!racks.length) return note('The collector knows of no racks.');
  const order = racks.map((_, i) => i).sort((a, b) => naturally(racks[a], racks[b]));
  const perCell = Math.ceil(racks.length / maxCells);
  const size = Math.ceil(racks.length / perCell);
  const cellOf = new Map(order.map((rack, place) => [rack, Math.floor(place / perCell)]));
  const nameAt = (cell) => racks[order[cell * perCell]];

  const canvas = h('canvas', { width: size, height: size, role: 'img', 'aria-label': 'From each rack to each other' });
  const pen = canvas.getContext('2d');
  const worst = new Map();
  for (const pair of pairs.toSorted((a, b) => scale.value(a) - scale.value(b))) {
    const [row, column] = [cellOf.get(pair.from), cellOf.get(pair.to)];
    worst.set(row * size + column, pair);
    pen.fillStyle = scale.colours[scale.steps.filter((step) => scale.value(pair) >= step).length];
    pen.fillRect(column, row, 1, 1);
  }

  const readout = h('p', { class: 'readout' }, 'Rows send and columns receive. Point at a cell to read it.');
  canvas.addEventListener('mousemove', ({ offsetX, offsetY }) => {
    const [column, row] = [offsetX, offsetY].map((at) => Math.max(0, Math.min(size - 1, Math.floor((at / canvas.clientWidth) * size))));
    const pair = worst.get(row * size + column);
    readout.textContent = pair
      ? `${racks[pair.from]} → ${racks[pair.to]}: ${scale.describe(pair)}`
      : `${nameAt(row)} → ${nameAt(column)}: ${scale.blank}`;
  });

  const every = Math.ceil(size / maxLabels);
  const axis = (kind, side) => h('div', { class: `axis ${kind}` }, Array.from({ length: Math.ceil(size / every) }, (_, i) => {
    const label = h('span', {}, nameAt(i * every));
    label.style[side] = `${((i * every + 0.5) / size) * 100}%`;
    return label;
  }));
  const map = h('div', { class: size <= 40 ? 'rackmap ruled' : 'rackmap' }, axis('senders', 'top'), canvas, axis('receivers', 'left'));
  map.style.setProperty('--cells', size);
  return [h('div', { class: 'stack', 'data-whole': true }, readout, map), legend(scale), perCell > 1 && note(`Each cell shows the worst of ${perCell} by ${perCell} racks.`)];
}
