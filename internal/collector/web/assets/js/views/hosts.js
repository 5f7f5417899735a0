// Trouble that is not the fabric's: hosts, agents and collectors.
import { card, h, name, note, region, table, tag } from '../dom.js';
import { deviceHref } from '../finding.js';
import { ago, count } from '../format.js';
import { troubleTable } from '../lists.js';
import { surroundings } from '../standing.js';
import { troubleOf } from '../verdict.js';

function findingsCard(findings, around, total) {
  return card('Host trouble and unknowns', 'Probes that went missing here count against no link.',
    findings.length ? troubleTable(findings, around) : note('None open.'),
    total > findings.length && note(`These are the newest of ${count(total)}.`));
}

function agentsCard(states, agents, versions) {
  const summary = [
    Object.entries(states).map(([state, n]) => tag(`${count(n)} ${state}`, { probing: 'good', paused: '' }[state] ?? 'warn')),
    Object.entries(versions ?? {}).map(([version, n]) => tag(`${count(n)} on version ${version}`)),
  ];
  return card('Agents', summary, agents.length
    ? table(['Host', 'State', 'Last heartbeat', '>Reports waiting'], agents, (a) => [
      h('a', { href: deviceHref(a.name) }, name(a.name)), a.state, a.last_seen ? ago(a.last_seen) : 'never', count(a.spooled),
    ], { key: (a) => a.name, limit: Infinity })
    : note(states.probing || states.paused ? 'No agent needs attention.' : 'No agent has been heard from.'));
}

const pausesCard = (pauses) => pauses?.length > 0 && card('Pauses', ['Paused hosts send no probes. ', h('code', {}, 'dropsight resume'), ' ends a pause.'],
  table(['For', 'Order', 'Since', 'By', 'Note'], pauses,
    (p) => [p.device ? name(p.device) : 'the fleet', p.resumed ? 'resumed' : 'paused', ago(p.since), p.by, p.note], { key: (p) => p.device ?? '' }));

const collectorsCard = (collectors) => card('Collectors', null, table(['Address', 'Role', '>Log index'], collectors,
  (c) => [name(c.address), tag(c.role, c.role === 'leader' || c.role === 'follower' ? 'good' : 'warn'), count(c.index)]));

export function hostsView() {
  const [pauses, findings, agents, collectors] = [pausesCard, findingsCard, agentsCard, collectorsCard].map((render) => region(render));
  function update({ overview }) {
    const { agent_states: states, status } = overview;
    const { findings: listed, total } = troubleOf(overview);
    findings.show(listed, surroundings(overview), total);
    pauses.show(status.pauses);
    agents.show(states, status.agents, status.versions);
    collectors.show(status.collectors ?? []);
  }
  return { node: h('div', { class: 'stack' }, pauses.node, findings.node, collectors.node, agents.node), update };
}
