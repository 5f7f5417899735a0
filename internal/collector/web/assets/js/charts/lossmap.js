// A square of senders by receivers. It is a canvas because 208 racks already make 43,000 cells.
import { h, note } from '../dom.js';
import { naturally, percent, plural } from '../format.js';

// Each colour is a tenfold step in loss, starting under 0.001%.
const colours = ['#fde3a7', '#fbb45c', '#f27b35', '#d93a2b', '#8f1230'];
const steps = [1e-5, 1e-4, 1e-3, 1e-2];
const colour = (rate) => colours[steps.filter((step) => rate >= step).length];

// Past this many racks, a cell holds several and shows the worst, so that one bad pair is never lost to scaling.
const maxCells = 300;
const maxLabels = 24;

function legend() {
  return h('div', { class: 'legend' }, colours.map((fill, i) => {
    const key = h('i', { class: 'key' });
    key.style.background = fill;
    return h('span', {}, key, i ? `${percent(steps[i - 1])} or more` : `under ${percent(steps[0])}`);
  }));
}

export function lossMap(racks, pairs) {
  if (!racks.length) return note('The collector knows of no racks.');
  const order = racks.map((_, i) => i).sort((a, b) => naturally(racks[a], racks[b]));
  const perCell = Math.ceil(racks.length / maxCells);
  const size = Math.ceil(racks.length / perCell);
  const cellOf = new Map(order.map((rack, place) => [rack, Math.floor(place / perCell)]));
  const nameAt = (cell) => racks[order[cell * perCell]];

  const canvas = h('canvas', { width: size, height: size, role: 'img', 'aria-label': 'Loss from each rack to each other' });
  const pen = canvas.getContext('2d');
  const worst = new Map();
  for (const pair of pairs.toSorted((a, b) => a.rate - b.rate)) {
    const [row, column] = [cellOf.get(pair.from), cellOf.get(pair.to)];
    worst.set(row * size + column, pair);
    pen.fillStyle = colour(pair.rate);
    pen.fillRect(column, row, 1, 1);
  }

  const readout = h('p', { class: 'readout' }, 'Rows send and columns receive. Point at a cell to read it.');
  canvas.addEventListener('mousemove', ({ offsetX, offsetY }) => {
    const [column, row] = [offsetX, offsetY].map((at) => Math.max(0, Math.min(size - 1, Math.floor((at / canvas.clientWidth) * size))));
    const pair = worst.get(row * size + column);
    readout.textContent = pair
      ? `${racks[pair.from]} → ${racks[pair.to]}: ${percent(pair.rate)}, ${plural(pair.lost, 'probe')} lost`
      : `${nameAt(row)} → ${nameAt(column)}: no loss reported`;
  });

  const every = Math.ceil(size / maxLabels);
  const axis = (kind, side) => h('div', { class: `axis ${kind}` }, Array.from({ length: Math.ceil(size / every) }, (_, i) => {
    const label = h('span', {}, nameAt(i * every));
    label.style[side] = `${((i * every + 0.5) / size) * 100}%`;
    return label;
  }));
  const map = h('div', { class: size <= 40 ? 'lossmap ruled' : 'lossmap' }, axis('senders', 'top'), canvas, axis('receivers', 'left'));
  map.style.setProperty('--cells', size);
  return [readout, map, legend(), perCell > 1 && note(`Each cell shows the worst of ${perCell} by ${perCell} racks.`)];
}
