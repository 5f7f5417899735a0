// The one line that says whether anything is wrong.
import { isCritical, isFault, isLinkFault } from './finding.js';
import { count, duration, plural } from './format.js';

// Findings are promised within so many milliseconds.
const blindLag = 15000;

// The open findings that blame the fabric, but should wake nobody.
export const warningsOf = (overview) => overview.open.filter((f) => isLinkFault(f) && !isCritical(f));

// The open findings that are no faults: those that the overview lists, and how many there are.
export function troubleOf({ open, open_kinds: kinds }) {
  const findings = open.filter((f) => !isFault(f));
  return { findings, total: Object.values(kinds).reduce((a, b) => a + b, 0) - (open.length - findings.length) };
}

export const hostsOf = (overview) => Object.values(overview.agent_states).reduce((a, b) => a + b, 0);

// Returns { tone, text, detail }. It is never 'good' unless agents are probing and nothing is unexplained.
export function verdict({ overview, stale }) {
  if (stale || !overview) return { tone: 'past', text: 'State unknown', detail: 'What follows is the last thing that the collector said.' };
  const { probing = 0, paused = 0 } = overview.agent_states;
  const hosts = hostsOf(overview);
  const [faults, missed, warnings] = [overview.open.filter(isCritical).length, overview.missed_count, warningsOf(overview)];
  const unseen = warnings.filter((f) => !f.acknowledged && !overview.silenced.includes(f.id));
  const lag = 1000 * (overview.status.analysis_lag_seconds ?? 0);
  const detail = [
    faults > 0 && lag > blindLag && `More may be going unseen: the analysis is ${duration(lag)} behind`,
    faults > 0 && missed > 0 && `${count(missed)} more closed in the last hour`,
    (faults > 0 || missed > 0 || !unseen.length) && warnings.length > 0 && `${plural(warnings.length, 'warning')} open`,
    `${count(probing)} of ${plural(hosts, 'host')} probing`,
    paused > 0 && `${count(paused)} paused`,
  ].filter(Boolean).join(' · ');
  const say = (tone, text) => ({ tone, text, detail });
  if (faults) return say('loss', `${plural(faults, 'fault')} open`);
  if (lag > blindLag) return say('loss', `Faults may be going unseen: the analysis is ${duration(lag)} behind`);
  if (missed) return say('warn', `${plural(missed, 'fault')} closed in the last hour, unacknowledged`);
  if (probing < 2) return say('warn', paused ? 'Probing is paused' : 'The fabric is not being watched');
  if (overview.open.some((f) => f.cause === 'unlocated')) return say('warn', 'Harm that no port explains yet');
  if (unseen.length) return say('warn', `No faults open, but ${plural(warnings.length, 'warning')}`);
  const unrepaired = overview.unrepaired_count + (overview.failed_count ?? 0);
  if (unrepaired) return say('warn', `No faults open, but ${plural(unrepaired, 'link is', 'links are')} not repaired`);
  if (probing < hosts / 2) return say('warn', 'No faults seen, but most hosts are not probing');
  return say('good', 'No faults open');
}
