// Where in the packet bits flipped: a grid of bytes and bits for each layer.
import { h, note, table } from '../dom.js';
import { count, plural } from '../format.js';

const layers = { ip: 'IP header', udp: 'UDP header', payload: 'UDP payload' };
const bits = [7, 6, 5, 4, 3, 2, 1, 0];
const maxBytes = 256;

// The flipped bytes with some neighbours for context, and null wherever bytes are left out.
function columns(offsets, length) {
  const margin = offsets.length > 6 ? 0 : 3;
  const around = (offset) => Array.from({ length: 2 * margin + 1 }, (_, i) => offset - margin + i);
  const shown = [...new Set(offsets.flatMap(around))].filter((offset) => offset >= 0 && offset < length).sort((a, b) => a - b);
  return shown.flatMap((offset, i) => (offset > (shown[i - 1] ?? -1) + 1 ? [null, offset] : [offset]));
}

function cell(flips, offset, bit) {
  if (offset === null) return h('td', { class: 'gap' });
  const here = (flips.get(offset) ?? []).filter((flip) => flip.bit === bit);
  if (!here.length) return h('td');
  const change = (flip) => `${1 - flip.value}→${flip.value}`;
  return h('td', {
    class: `flipped ${here.length > 1 ? 'both' : `to${here[0].value}`}`,
    title: `Byte ${offset}, bit ${bit}: ${here.map((flip) => `${change(flip)} ${plural(flip.count, 'time')}`).join(', ')}`,
  }, count(here.reduce((sum, flip) => sum + flip.count, 0)));
}

function grid(layer, list) {
  const flips = Map.groupBy(list.toSorted((a, b) => b.count - a.count), (flip) => flip.offset);
  const offsets = columns([...flips.keys()].slice(0, maxBytes), layer === 'udp' ? 8 : Infinity);
  return h('div', { class: 'layer' }, h('h3', {}, layers[layer] ?? layer),
    h('div', { class: 'scroll' }, h('table', { class: 'flips' },
      h('tr', {}, h('th', {}, 'byte'), offsets.map((offset) => h('th', { class: flips.has(offset) && 'hit' }, offset ?? '…'))),
      bits.map((bit) => h('tr', {}, h('th', {}, `bit ${bit}`), offsets.map((offset) => cell(flips, offset, bit)))))),
    flips.size > maxBytes && note(`These are the ${maxBytes} most often flipped of ${plural(flips.size, 'byte')}.`));
}

export function allFlips(f) {
  const unpacked = ({ layer, offset, value, counts }) => counts.map((n, i) => ({ layer, offset: offset + (i >> 3), bit: i & 7, value, count: n }));
  return f.flips.concat((f.more_flips ?? []).flatMap(unpacked).filter((flip) => flip.count > 0));
}

export function flipMap(flips) {
  const key = (kind, text) => h('span', {}, h('i', { class: `key flipped ${kind}` }), text);
  return [
    h('div', { class: 'layers' }, [...Map.groupBy(flips, (flip) => flip.layer)].map(([layer, list]) => grid(layer, list))),
    h('div', { class: 'legend' }, key('to1', 'arrived as 1'), key('to0', 'arrived as 0'), key('both', 'both ways'), h('span', {}, 'Numbers count packets.')),
    table(['Layer', '>Byte', '>Bit', 'Sent as', 'Arrived as', '>Packets'], flips.toSorted((a, b) => b.count - a.count),
      (flip) => [layers[flip.layer] ?? flip.layer, flip.offset, flip.bit, 1 - flip.value, h('b', {}, flip.value), count(flip.count)],
      { key: (flip) => [flip.layer, flip.offset, flip.bit, flip.value].join(), limit: 16 }),
  ];
}
