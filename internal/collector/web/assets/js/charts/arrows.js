// Draws links and their labels over the fabric picture, wherever the browser has put the cells.
import { h, replace, svg } from '../dom.js';

const headLength = 11;

// The ends of a link from box a to box b, on their facing edges. Each direction of a cable keeps to its own side.
function ends(a, b, apart) {
  const down = Math.sign(b.y - a.y) || 1;
  const side = apart * down;
  return [
    { x: a.x + a.width / 2 + side, y: a.y + a.height / 2 + (down * a.height) / 2 },
    { x: b.x + b.width / 2 + side, y: b.y + b.height / 2 - down * (b.height / 2 + apart) },
  ];
}

const line = ([p, q], attributes) => svg('line', { x1: p.x, y1: p.y, x2: q.x, y2: q.y, ...attributes });

const along = ([p, q], share) => ({ x: p.x + (q.x - p.x) * share, y: p.y + (q.y - p.y) * share });

function arrow([p, q], mark) {
  const length = Math.hypot(q.x - p.x, q.y - p.y) || 1;
  const shaft = [p, along([p, q], 1 - (headLength - 1) / length)];
  const degrees = (Math.atan2(q.y - p.y, q.x - p.x) * 180) / Math.PI;
  return svg('g', { class: `fault ${mark.look}` },
    line(shaft, { class: 'halo' }), line(shaft),
    svg('path', { d: `M0 0 L${-headLength} -6 L${-headLength} 6 Z`, transform: `translate(${q.x} ${q.y}) rotate(${degrees})` }));
}

const overlaps = (a, b) => a.x < b.x + b.width && b.x < a.x + a.width && a.y < b.y + b.height && b.y < a.y + a.height;

// Puts a label beside its arrow where it covers nothing that is taken, or else only its number.
// Returns the line that ties the label to the arrow.
function place(label, span, taken, frame) {
  const anchors = [0.5, 0.35, 0.65, 0.2, 0.8, 0, 1].map((share) => along(span, share));
  const find = () => {
    const { offsetWidth: width, offsetHeight: height } = label;
    // Level with a steep arrow, or else above or below a shallow one.
    const spots = (rise) => anchors.flatMap((anchor) =>
      [anchor.x + 12, anchor.x - 12 - width].map((x) => ({ x, y: anchor.y - rise, width, height, anchor })));
    return [height / 2, -2, height + 2, -16, height + 16].flatMap(spots)
      .filter((box) => box.x >= 0 && box.x + width <= frame.width)
      .find((box) => !taken.some((other) => overlaps(box, other)));
  };
  let box = find();
  if (!box) {
    label.classList.add('brief');
    const [anchor] = anchors;
    box = find() ?? { x: Math.max(0, Math.min(anchor.x, frame.width - label.offsetWidth)), y: anchor.y, width: 0, height: 0, anchor };
  }
  taken.push(box);
  Object.assign(label.style, { left: `${box.x}px`, top: `${box.y}px` });
  return [box.anchor, { x: box.x < box.anchor.x ? box.x + box.width : box.x, y: box.y + box.height / 2 }];
}

// cells maps device names to elements. wires, and the argument of highlight, are pairs of names.
export function overlay(cells, marks, wires) {
  const [faint, hovered, faults, labels] = [svg('g', { class: 'wires' }), svg('g', { class: 'hovered' }), svg('g'), h('div')];
  const node = h('div', { class: 'overlay' }, svg('svg', {}, faint, hovered, faults), labels);
  const boxOf = (name) => {
    const [frame, { x, y, width, height }] = [node.getBoundingClientRect(), cells.get(name).getBoundingClientRect()];
    return { x: x - frame.x, y: y - frame.y, width, height };
  };
  const spans = (pairs, apart) => pairs.filter((pair) => pair.every((name) => cells.has(name))).map(([a, b]) => ends(boxOf(a), boxOf(b), apart));

  function draw() {
    const drawn = marks.map((mark) => ({ mark, arrows: spans(mark.links.map((l) => [l.from_device, l.to_device]), 3) }));
    const marked = new Set(marks.flatMap((mark) => mark.devices));
    const taken = [...cells].filter(([name, cell]) => marked.has(name) || cell.textContent).map(([name]) => boxOf(name));
    // Labels keep off the arrows too.
    taken.push(...drawn.flatMap(({ arrows }) => arrows.slice(0, 4)).flatMap((span) =>
      Array.from({ length: 31 }, (_, i) => ({ ...along(span, i / 30), width: 1, height: 1 }))));
    replace(faint, spans(wires, 0).map((span) => line(span)));
    replace(faults, drawn.map(({ mark, arrows }) => arrows.map((span) => arrow(span, mark))));
    replace(labels);
    for (const { mark, arrows } of drawn) {
      const whole = !arrows.length && cells.has(mark.devices[0]) && boxOf(mark.devices[0]);
      const span = whole ? [0, whole.width].map((right) => ({ x: whole.x + right, y: whole.y + whole.height / 2 })) : arrows[0];
      if (!span) continue;
      const label = h('a', { class: `callout ${mark.look} ${mark.brief ? 'brief' : ''}`, href: mark.href, title: mark.label },
        mark.number && h('b', {}, mark.number), h('span', {}, mark.label));
      labels.append(label);
      faults.append(line(place(label, span, taken, node.getBoundingClientRect()), { class: `tie ${mark.look}` }));
    }
  }
  const observer = new ResizeObserver(() => (node.isConnected ? draw() : observer.disconnect()));
  observer.observe(node);
  return { node, highlight: (pairs) => replace(hovered, spans(pairs, 0).map((span) => line(span))) };
}
