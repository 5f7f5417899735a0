// How a finding is put into words, wherever it appears.
import { h, name, tag } from './dom.js';
import { percent, plural } from './format.js';

export const isLinkFault = (f) => f.kind !== 'host' && f.kind !== 'unknown';

export const href = (f) => `#/findings/${encodeURIComponent(f.id)}`;

export const deviceHref = (device) => `#/history?${new URLSearchParams({ device })}`;

export const linksOf = (f) => (f.link ? [f.link] : f.suspects ?? []);

export const linkText = (l) => `${l.from_device}:${l.from_port} → ${l.to_device}:${l.to_port}`;

const end = (device, port) => h('span', { class: 'end' }, h('b', {}, device), `:${port}`);

export const linkLine = (l) =>
  h('span', { class: 'name link' }, end(l.from_device, l.from_port), h('span', { class: 'arrow' }, ' → '), end(l.to_device, l.to_port));

const causes = {
  paused: 'The agent did not run for a while',
  restarted: 'The agent restarted',
  clock_jump: 'The wall clock was stepped',
  overload: 'The host dropped arriving packets',
  send_drops: 'The host dropped packets on the way out',
  interface_down: 'An interface of the host was down',
  disk_full: 'The agent cannot write to its disk',
  silent: 'Heartbeats stopped: a crash, a pause or a partition',
  stopped: 'The agent was stopped',
  clock_drift: 'The clock runs fast or slow',
  blind: 'The agent cannot read the drop counters',
  stale_topology: 'Traces contradict the topology file',
  unlocated: 'Probes were harmed, but nothing isolates a port',
};

// What the finding is about.
export function subject(f) {
  if (f.link) return linkLine(f.link);
  if (f.device) return [name(h('b', {}, f.device)), ' as a whole'];
  if (f.host) return name(h('b', {}, f.host));
  if (f.suspects?.length === 1) return ['Suspected: ', linkLine(f.suspects[0])];
  if (f.suspects?.length) return [`One of ${f.suspects.length}: `, linkLine(f.suspects[0]), ', …'];
  return f.tuples?.length ? ['Somewhere from ', name(f.tuples[0].src), ' to ', name(f.tuples[0].dst)] : 'Not located';
}

function flipped(flips) {
  const places = new Set(flips.map((flip) => `${flip.layer} byte ${flip.offset}, bit ${flip.bit}`));
  return places.size === 1 ? `Flips in ${[...places][0]}` : 'Flipped bits';
}

// What it does to packets, or what the host's trouble is.
export function harm(f) {
  switch (f.kind) {
    case 'loss': return f.loss_rate ? `${percent(f.loss_rate)} loss` : `${plural(f.harmed ?? 0, 'probe')} lost`;
    case 'corruption': return flipped(f.flips ?? []);
    case 'delay': return `${Math.round(f.delay_ms ?? 0)} ms delay`;
    default: return causes[f.cause] ?? f.cause ?? 'Cause unknown';
  }
}

export const tone = (f) => (f.state === 'withdrawn' ? 'past' : isLinkFault(f) ? f.kind : 'warn');

export const tags = (f, silenced) => [
  tag(f.state, f.state === 'open' ? tone(f) : ''),
  f.acknowledged && tag(`acknowledged by ${f.acknowledged.by}`, 'taken'),
  silenced && tag('silenced'),
];
