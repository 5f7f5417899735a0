// The fabric picture. Switches are cells in nested boxes, and only the links that matter are drawn.
import { card, h, loaded, note, region } from '../dom.js';
import { deviceHref, href, isCable, linksOf, subjectText, tone } from '../finding.js';
import { count, plural } from '../format.js';
import { coverage, fabric } from '../live.js';
import { shape } from '../topology.js';
import { overlay } from './arrows.js';

// Up to this many switches, cells carry names and every link is drawn. Past the second, they shrink.
const [namedUpTo, roomyUpTo] = [40, 700];
// Among several findings, only the first few are spelled out, and a long shortlist is left to its own page.
const [spelledOut, longestShortlist] = [4, 16];

// Names a row by what its switches' names begin with, such as "16 × agg-0-1-*".
function caption(row) {
  let prefix = row[0].name;
  for (const d of row) while (!d.name.startsWith(prefix)) prefix = prefix.slice(0, -1);
  const text = row.length === 1 ? prefix : prefix ? `${count(row.length)} × ${prefix}*` : `${count(row.length)} switches`;
  return h('div', { class: 'caption', title: `${row[0].name} to ${row.at(-1).name}` }, text);
}

// Lays out the boxes, and returns them with each drawn device's cell. Hosts appear only if they are marked.
function layout(graph, marks, thin, named) {
  const { devices, root } = shape(graph);
  // A device in several findings takes the look of the first, and a named link's over a shortlist's.
  const marked = new Map(marks.toSorted((a, b) => b.certain - a.certain).toReversed().flatMap((m) => m.devices.map((name) => [name, m.look])));
  const hosts = new Set([...marked.keys()].map((name) => devices.get(name)).filter((d) => d?.tier === 0));
  const cells = new Map();
  const cell = (d) => cells.set(d.name, h('a', {
    class: ['cell', d.tier === 0 && 'host', thin.has(d.name) && 'thin', marked.has(d.name) && `marked ${marked.get(d.name)}`].filter(Boolean).join(' '),
    href: deviceHref(d.name), title: d.name, tabindex: -1, 'data-device': d.name,
  }, named && d.name)).get(d.name);
  const box = ({ row, blocks }) => {
    const hostsHere = [...hosts].filter((host) => row.some((d) => host.peers.has(d)) && hosts.delete(host));
    const cellRow = h('div', { class: 'cells' }, row.map(cell));
    return h('div', { class: 'block' },
      h('div', { class: 'tier' }, blocks.length ? [!named && caption(row), cellRow] : [cellRow, !named && caption(row)]),
      blocks.length > 0 && h('div', { class: blocks.length > 1 ? 'blocks several' : 'blocks' }, blocks.map(box)),
      hostsHere.length > 0 && h('div', { class: 'cells hosts' }, hostsHere.map(cell)));
  };
  return { boxes: box(root), cells };
}

function draw(graph, marks, thin, sought) {
  const { devices, switches } = shape(graph);
  if (!switches.length) return note('The collector has no topology with switches, so there is nothing to draw.');
  const named = switches.length <= namedUpTo;
  const { boxes, cells } = layout(graph, marks, new Set(thin), named);
  const wires = (d) => [...d.peers].map((peer) => [d.name, peer.name]);
  const lines = overlay(cells, marks, named ? switches.flatMap(wires).filter(([a, b]) => a < b) : []);
  for (const d of sought ? devices.values() : []) {
    if (!d.name.toLowerCase().includes(sought)) continue;
    for (const shown of cells.has(d.name) ? [d] : d.peers) cells.get(shown.name)?.classList.add('sought');
  }
  return h('div', {
    'data-whole': true,
    class: `fabric ${named ? 'named' : switches.length > roomyUpTo ? 'dense' : 'roomy'}`,
    onmouseover: ({ target }) => lines.highlight(target.dataset.device ? wires(devices.get(target.dataset.device)) : []),
    onmouseleave: () => lines.highlight([]),
  }, boxes, lines.node);
}

// What the picture needs of a finding. Counts are left out, so that it is not redrawn as they grow.
function mark(f, i, all) {
  const [several, certain] = [all.length > 1, Boolean(f.link || f.device || isCable(f))];
  const links = f.device || (several && linksOf(f).length > longestShortlist) ? [] : linksOf(f);
  const faded = several && f.state !== 'open';
  return {
    links, certain, look: `${tone(f)} ${certain ? 'certain' : 'shortlist'} ${faded ? 'faded' : ''}`,
    href: href(f), number: several && i + 1, brief: i >= spelledOut || (faded && all.length > spelledOut),
    devices: f.device ? [f.device] : links.flatMap((l) => [l.from_device, l.to_device]),
    label: certain ? subjectText(f) : `one of ${plural(links.length, 'link')}`,
  };
}

const key = (kind, text) => h('span', {}, h('i', { class: `key ${kind}` }), text);

// Returns { node, show(findings) }.
export function fabricPicture() {
  const picture = loaded('The fabric', draw);
  const size = region((graph) => graph && `${plural(shape(graph).switches.length, 'switch', 'switches')}, ${plural(graph.ports.length, 'port')}`);
  let marks = [];
  const search = h('input', { type: 'search', placeholder: 'Find a switch or host', 'aria-label': 'Find a switch or host', oninput: redraw });
  const node = card('Fabric', size.node, picture.node, h('div', { class: 'legend' },
    key('loss', 'loss'), key('corruption', 'corruption'), key('warn', 'warning'), key('shortlist', 'shortlist'),
    key('thin', 'has poorly watched ports'), h('span', {}, 'Faint marks have closed. Point at a switch to see its links.')));
  node.firstChild.append(search);

  function redraw() {
    picture.show(fabric(), marks, coverage().value?.switches ?? [], search.value.trim().toLowerCase());
    size.show(fabric().value);
  }
  function show(findings) {
    marks = findings.map(mark);
    redraw();
  }
  return { node, show };
}
