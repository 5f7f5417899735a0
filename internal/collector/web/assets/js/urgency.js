// The order in which findings should be taken, as the leader ranks them.
import { isCritical } from './finding.js';

// Returns findings of the overview, the most urgent first, each with `taken` and `mark`.
// A leader of an older version ranks nothing, and they then keep their order.
export function ranked(overview, findings) {
  const entries = new Map((overview.ranking ?? []).map((entry, place) => [entry.id, { ...entry, place }]));
  const unranked = (f) => ({ taken: Boolean(f.acknowledged) || overview.silenced.includes(f.id), place: 0 });
  return findings.map((f) => ({ ...f, ...entries.get(f.id) ?? unranked(f) })).sort((a, b) => a.place - b.place);
}

// The critical findings that are open, or that closed before anyone saw to them.
export const faultsOf = (overview) => ranked(overview, [...overview.open.filter(isCritical), ...overview.missed]);
