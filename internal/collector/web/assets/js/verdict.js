// The one line that says whether anything is wrong.
import { isLinkFault } from './finding.js';
import { count, plural } from './format.js';

// Returns { tone, text, detail }. It is never 'good' unless agents are probing and nothing is unexplained.
export function verdict({ overview, stale }) {
  if (stale || !overview) return { tone: 'past', text: 'State unknown', detail: 'What follows is the last thing that the collector said.' };
  const probing = overview.agent_states.probing ?? 0;
  const hosts = Object.values(overview.agent_states).reduce((a, b) => a + b, 0);
  const detail = `${count(probing)} of ${plural(hosts, 'host')} probing`;
  const faults = overview.open.filter(isLinkFault);
  if (faults.length) return { tone: 'loss', text: `${plural(faults.length, 'link fault')} open`, detail };
  if (probing < 2) return { tone: 'warn', text: 'The fabric is not being watched', detail };
  if (overview.missed_count) return { tone: 'warn', text: `No link fault is open, but ${count(overview.missed_count)} closed in the last hour`, detail };
  if (overview.open.some((f) => f.cause === 'unlocated')) return { tone: 'warn', text: 'Harm that no port explains yet', detail };
  if (probing < hosts / 2) return { tone: 'warn', text: 'No link faults seen, but most hosts are not probing', detail };
  return { tone: 'good', text: 'No link faults open', detail };
}
