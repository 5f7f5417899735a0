// How a finding is put into words, wherever it appears.
import { h, name, tag } from './dom.js';
import { ago, count, percent, plural } from './format.js';

export const isLinkFault = (f) => f.kind !== 'host' && f.kind !== 'unknown';

export const isCritical = (f) => f.severity === 'critical';

export const isFault = (f) => isLinkFault(f) || isCritical(f);

// Whether the suspects are the two directions of one cable.
export function isCable({ host, device, suspects = [] }) {
  const [a, b] = suspects;
  return !host && !device && suspects.length === 2 && linkText(a) === `${b.to_device}:${b.to_port} → ${b.from_device}:${b.from_port}`;
}

export const href = (f) => `#/findings/${encodeURIComponent(f.id)}`;

export const deviceHref = (device) => `#/history?${new URLSearchParams({ device })}`;

export const portHref = (device, port) => `#/link?${new URLSearchParams({ device, port })}`;

export const linksOf = (f) => f.suspects ?? (f.link ? [f.link] : []);

export const linkText = (l, arrow = '→') => `${l.from_device}:${l.from_port} ${arrow} ${l.to_device}:${l.to_port}`;

const end = (device, port) => h('span', { class: 'end' }, h('b', {}, device), `:${port}`);

export const linkLine = (l, arrow = '→') =>
  h('span', { class: 'name link' }, end(l.from_device, l.from_port), h('span', { class: 'arrow' }, ` ${arrow} `), end(l.to_device, l.to_port));

export const linkAnchor = (l) => h('a', { class: 'plain', href: portHref(l.from_device, l.from_port) }, linkLine(l));

const endpoint = (address, port) => (address.includes(':') ? `[${address}]:${port}` : `${address}:${port}`);

export const tupleText = (t) => `${t.proto} ${endpoint(t.src, t.src_port)} → ${endpoint(t.dst, t.dst_port)}`;

const causes = {
  paused: 'The agent did not run for a while',
  spool_damaged: 'The agent’s spool was damaged, so reports may be lost',
  restarted: 'The agent restarted',
  clock_jump: 'The wall clock was stepped',
  overload: 'The host dropped arriving packets',
  send_drops: 'The host dropped packets on the way out',
  doubtful_loss: 'Either the host or the network dropped packets',
  interface_down: 'An interface of the host was down',
  small_mtu: 'The host’s MTU is below the fleet’s',
  disk_full: 'The agent cannot write to its disk',
  silent: 'Heartbeats stopped: a crash, a pause or a partition',
  stopped: 'The agent was stopped',
  clock_drift: 'The clock runs fast or slow',
  blind: 'The agent cannot read the drop counters',
  stale_topology: 'Traces contradict the topology file',
  host_route: 'The host’s own routes send probes astray',
  filtered: 'Messages between agents are filtered, so losses go unseen',
  unlocated: 'Probes were harmed, but nothing isolates a port',
};

// What the finding is about.
export function subject(f) {
  const [links, host] = [linksOf(f), f.host && name(h('b', {}, f.host))];
  if (f.device) return [name(h('b', {}, f.device)), ' as a whole'];
  if (host) return isLinkFault(f) && links.length ? [linkLine(links[0]), links.length > 1 && ', …', ' or inside ', host] : host;
  if (isCable(f)) return linkLine(links[0], '↔');
  if (f.link) return linkLine(f.link);
  if (links.length === 1) return ['Suspected: ', linkLine(links[0])];
  if (links.length === 2) return ['One of 2: ', linkLine(links[0]), ' or ', linkLine(links[1])];
  if (links.length) return [`One of ${links.length}: `, linkLine(links[0]), ', …'];
  const ends = f.unreachable?.[0] ?? (f.tuples?.length && { from: f.tuples[0].src, to: f.tuples[0].dst });
  return ends ? ['Somewhere from ', name(ends.from), ' to ', name(ends.to)] : 'Not located';
}

export const subjectText = (f) => h('span', {}, subject(f)).textContent;

export const flipText = (flip) => `${flip.layer} byte ${flip.offset}, bit ${flip.bit}: ${1 - flip.value}→${flip.value}`;

function flipped(flips) {
  if (!flips.length) return 'Corrupted packets';
  const [commonest, ...others] = flips.toSorted((a, b) => b.count - a.count);
  const elsewhere = others.filter((flip) => flipText({ ...flip, value: commonest.value }) !== flipText(commonest));
  const back = elsewhere.length < others.length ? ` and ${commonest.value}→${1 - commonest.value}` : '';
  return `Flips in ${flipText(commonest)}${back}${elsewhere.length ? ', and more' : ''}`;
}

function lost(f) {
  if (f.unreachable?.length && (isCable(f) || f.device) && !isCritical(f)) return 'Down, and routed around';
  const amount = f.loss_rate ? `${percent(f.loss_rate)} loss` : `${plural(f.harmed ?? 0, 'probe')} lost`;
  return `${f.unreachable?.length ? 'Black hole, ' : ''}${amount}${f.by_size ? ', by packet size' : ''}`;
}

// What it does to packets, or what the host's trouble is.
export function harm(f) {
  switch (f.kind) {
    case 'loss': return lost(f);
    case 'congestion': return `Congestion, ${lost(f)}`;
    case 'harm': return 'Probes lost or very late';
    case 'corruption': return flipped(f.flips ?? []);
    case 'delay': return `${Math.round(f.delay_ms ?? 0)} ms delay`;
    default: return causes[f.cause] ?? f.cause ?? 'Cause unknown';
  }
}

// What a finding's counts and rates are of, as { harmed, share }. Flipped or late packets are not lost.
export const wordsOf = (f) => ({
  corruption: { harmed: 'Corrupt', share: 'Corruption' }, delay: { harmed: 'Late', share: 'Delay' }, harm: { harmed: 'Lost or late', share: 'Harm' },
}[f.kind] ?? { harmed: 'Lost', share: 'Loss' });

// Agents report only a sample of late probes, so their share is not known.
export const peakText = (f) => f.kind !== 'delay' && f.loss_rate_peak > 0 && percent(f.loss_rate_peak);
export const rangeText = (f) => f.kind !== 'delay' && f.loss_rate_high > 0 && `${percent(f.loss_rate_low)} to ${percent(f.loss_rate_high)}`;

export const sizeText = (s) => `${count(s.min_bytes)}${s.max_bytes > s.min_bytes ? ` to ${count(s.max_bytes)}` : ''} bytes`;

// An open finding is saved only about once a minute, so a last_seen of that age does not mean that the harm has paused.
const savedEvery = 65000;

export const lastSeen = (f) => ago(f.last_seen, f.state === 'open' && savedEvery);

// Only a critical finding is red, or purple if it is corruption.
export function tone(f) {
  if (f.state === 'withdrawn') return 'past';
  return !isCritical(f) ? 'warn' : f.kind === 'corruption' ? 'corruption' : 'loss';
}

export const acknowledgementsOf = (f) => f.acknowledgements ?? (f.acknowledged ? [f.acknowledged] : []);

export const remark = ({ by, note }) => `by ${by || 'someone'}${note ? `: ${note}` : ''}`;

export const outcomeTag = (outcome, text = outcome) => tag(text, { clean: 'good', harmed: 'loss' }[outcome] ?? 'warn');

