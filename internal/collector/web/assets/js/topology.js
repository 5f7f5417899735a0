// Works out the fabric's shape from its links alone: names need follow no pattern.
import { naturally } from './format.js';

// Remembers a function's result for as long as its argument lives.
function once(compute) {
  const results = new WeakMap();
  return (fabric) => results.get(fabric) ?? results.set(fabric, compute(fabric)).get(fabric);
}

// Returns { devices, switches, root }. devices maps a name to { name, tier, peers }.
// A block is { row, blocks }: the switches of its top tier, and the parts that it falls into without them.
export const shape = once((fabric) => {
  const devices = new Map((fabric.devices ?? []).map(({ name, tier }) => [name, { name, tier, peers: new Set() }]));
  for (const p of fabric.ports ?? []) devices.get(p.from_device).peers.add(devices.get(p.to_device));
  const switches = [...devices.values()].filter((d) => d.tier !== 0).sort((a, b) => naturally(a.name, b.name));
  return { devices, switches, root: block(switches) };
});

function block(switches) {
  const top = switches.reduce((tier, d) => Math.max(tier, d.tier), 1);
  const below = switches.filter((d) => top > 1 && d.tier < top);
  const row = switches.filter((d) => top === 1 || d.tier === top);
  // Racks are not joined to each other, so they stay together as one row.
  const parts = top === 2 ? [below] : connected(below);
  const alone = parts.filter((part) => part.length === 1).flat();
  return { row, blocks: [...parts.filter((part) => part.length > 1), alone].filter((part) => part.length && part.length < switches.length).map(block) };
}

// Splits switches into the groups that links among them hold together, keeping their order.
function connected(switches) {
  const left = new Set(switches);
  const groups = [];
  for (const first of left) {
    const group = new Set([first]);
    for (const d of group) {
      left.delete(d);
      for (const peer of d.peers) if (left.has(peer)) group.add(peer);
    }
    groups.push([...group].sort((a, b) => naturally(a.name, b.name)));
  }
  return groups;
}
