// The cabling that traces have shown. It is large, so it is fetched only on request.
import { card, h, loaded, table } from './dom.js';
import { count } from './format.js';
import { latest } from './live.js';

function switches({ rows }) {
  const hosts = new Set(rows.filter((r) => r.role === 'host').map((r) => r.device));
  const found = new Map();
  for (const { device, role, peer_device: peer } of rows) {
    if (role !== 'switch' || !peer) continue;
    if (!found.has(device)) found.set(device, { device, hosts: new Set(), peers: new Set() });
    found.get(device)[hosts.has(peer) ? 'hosts' : 'peers'].add(peer);
  }
  return table(['Switch', '>Hosts', 'Cabled to'], [...found.values()],
    (s) => [s.device, count(s.hosts.size), [...s.peers].join(', ')], { key: (s) => s.device, limit: 500 });
}

export function observedCabling() {
  const { node, show } = loaded('The observed cabling', switches);
  const details = h('details', {}, h('summary', {}, 'List the switches'), node);
  return {
    node: card('Observed cabling', 'What traces have shown. "dropsight topology show --observed" prints it as a file.', details),
    update: () => details.open && show(latest('topology/observed', 30000)),
  };
}
