# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. Figures are as of that decision.
[docs/](../docs/measurements.md) has the current ones.

## Probing

| file | decision |
|---|---|
| [loading-a-topology](loading-a-topology.md) | Limits, VRFs, and files that are cut short |
| [readiness](readiness.md) | When a roll-out may go on |
| [planner](planner.md) | How rates are set |
| [train-and-tick](train-and-tick.md) | The length of a train, and the time between sends |
| [send-and-receive](send-and-receive.md) | Sockets, the packet ring, and the agent's cost |
| [probe-header](probe-header.md) | A header that survives the flips it reports |
| [damaged-probes](damaged-probes.md) | Which changes to a probe are harm |
| [tracing](tracing.md) | What to trace, and when |
| [retracing](retracing.md) | The path of a train that was lost whole |
| [trusting-traces](trusting-traces.md) | When a trace shows a probe's path |
| [follow-ups](follow-ups.md) | More probes on a suspect path, without feeding an overload |
| [vouching](vouching.md) | Who vouches for a loss, and when |
| [host-drops](host-drops.md) | Telling a host's drops from its cable's |
| [late-counters](late-counters.md) | Counters that are seconds old, and hosts that stand still |
| [harmless-to-the-server](harmless-to-the-server.md) | Checking departures without a tap, the firewall rules, and the cost on a wire |
| [what-the-host-can-send](what-the-host-can-send.md) | Missing addresses, rails, and slow replies to traces |
| [tallies](tallies.md) | What an agent claims to have sent and heard |
| [queue-delay](queue-delay.md) | The sign of a full queue |
| [warnings](warnings.md), [late-is-not-lost](late-is-not-lost.md) | Waiting for late probes, and not waiting to look; why they still paged |
| [shedding](shedding.md) | An agent that is short of CPU |
| [harmless-tests](harmless-tests.md) | What a test costs a host, and trouble that the agent made itself |
| [spool](spool.md) | A spool that stays small and forgets no count |
| [timeline-offset](timeline-offset.md) | Placing an agent on the fleet timeline |
| [client-failover](client-failover.md) | Leaving a lost leader, but not a slow one |

## Locating

| file | decision |
|---|---|
| [locator-model](locator-model.md) | One likelihood in place of a rule for each case |
| [directed-tests](directed-tests.md) | Naming a link by testing it, while the fault is on |
| [one-explanation](one-explanation.md) | All tests share one explanation, and aim at what it leaves open |
| [long-lists](long-lists.md) | What a long shortlist has when its clearings cannot be trusted |
| [total-loss](total-loss.md) | Measuring a black hole while it is on, and letting no count name its place |
| [veto](veto.md) | A place stays listed until a measurement clears it |
| [kernel-routers](kernel-routers.md) | What Linux and FRR showed that the lab did not |
| [first-loss](first-loss.md) | When a fault began, and whose its hits are |
| [route-changes](route-changes.md) | Partial loss while routes move, or beside a heavier fault |
| [picked-pairs](picked-pairs.md) | Faults that pick pairs of hosts; a switch or its links |
| [locator-exposure](locator-exposure.md) | Each link's traffic, from what agents measured |
| [locator-sampling](locator-sampling.md) | Weighing a storm on a sample |
| [locator-findings](locator-findings.md) | Which finding gets a hit |
| [trying-verdicts](trying-verdicts.md) | Trying a verdict before it is published |
| [grading](grading.md) | A brief fault or a trickle, and how sure the rate is |
| [screening](screening.md) | Screening faint hits on a noisy fleet |
| [handing-over](handing-over.md) | What one leader leaves the next |
| [rates-under-noise](rates-under-noise.md) | Rates, follow-ups and the threshold on a noisy fabric |
| [ecmp-weights](ecmp-weights.md) | Following a change of ECMP weights |
| [congestion](congestion.md) | Telling congestion from a silent fault |
| [endings](endings.md) | Saying how a fault ended; lasting delay; two stuck bits on one path |
| [mlag-peer-links](mlag-peer-links.md) | Traffic that arrives over an MLAG peer link |
| [backlogs](backlogs.md) | Evidence that comes late, or not at all |
| [testing-a-link](testing-a-link.md) | Testing a link from the fleet |
| [two-lanes](two-lanes.md) | Testing while the locator weighs |

## Collectors

| file | decision |
|---|---|
| [raft-and-store](raft-and-store.md) | The Raft library and the store |
| [flipped-bits](flipped-bits.md) | Flipped bits in a running node's store, and nodes that differ |
| [answering-when-current](answering-when-current.md) | No orders from a deposed leader, and no uploads past a stale follower |
| [failing-slowly](failing-slowly.md) | Collectors with lossy links, slow disks and long snapshots |
| [rejoin](rejoin.md) | Rejoining with a disk that may be old |
| [rolling-upgrade](rolling-upgrade.md) | Changing the store's format one node at a time |
| [retention](retention.md) | What ages data, and what goes first |
| [batching](batching.md), [storm-latency](storm-latency.md) | Saving 50,000 reports a second, and the slowest acknowledgements |
| [sharing-the-agents](sharing-the-agents.md) | Sharing the agents among the nodes |
| [waking-agents](waking-agents.md) | Reaching every agent within 5 s |
| [agent-identity](agent-identity.md) | Binding an agent to its host |
| [revoking](revoking.md) | Revoking a host without trusting a clock |
| [remembering-runs](remembering-runs.md) | Knowing that a host has run before |
| [fleet-timeline](fleet-timeline.md) | One timeline across leaders |
| [group-clock](group-clock.md) | A wall clock that no one node sets |
| [queries](queries.md) | Queries on a year of data |
| [was-it-the-network](was-it-the-network.md) | A history of what was watched, and when a pair is clean |
| [stopped-agents-and-pauses](stopped-agents-and-pauses.md) | An agent that was stopped during a pause |

## Alerts, the page and imports

| file | decision |
|---|---|
| [one-alert-across-failovers](one-alert-across-failovers.md) | One alert for each finding |
| [a-page-always-arrives](a-page-always-arrives.md) | Lost replies, dead connections, wrong clocks and a leader that cannot reach the pager |
| [true-dashboards](true-dashboards.md) | Every panel against the lab's truth; where a finding stands |
| [grouping-host-alerts](grouping-host-alerts.md) | One alert for a rolling restart |
| [browser-authentication](browser-authentication.md) | How a browser gets to the page |
| [live-page](live-page.md), [fabric-picture](fabric-picture.md) | Keeping the page live; drawing the fabric |
| [import-roles](import-roles.md) | Telling hosts from switches in other tools' files |

## The lab

| file | decision |
|---|---|
| [lab-fast-fabric](lab-fast-fabric.md), [lab-linux-fabric](lab-linux-fabric.md) | The two fabrics |
| [lab-scale](lab-scale.md) | Fitting 1,000 agents on one machine |
| [lab-overload](lab-overload.md), [lab-power-loss](lab-power-loss.md) | Real overloads, power loss and lost acknowledgements |
| [lab-virtual](lab-virtual.md) | Real agents and collectors in virtual time |
| [lab-scoring](lab-scoring.md) | The scorer's rules |
| [checks-that-count](checks-that-count.md) | A gate for a product that is sometimes wrong |
| [honest-simulation](honest-simulation.md) | A simulation that can prove the locator wrong |
| [history-checker](history-checker.md) | Checking the collectors' promises from outside |

## Version 0.1.0

Its locator has been replaced. These record the cases that any locator must get right, and why rules for each case did not last.

| file | subject |
|---|---|
| [measurements-0.1](measurements-0.1.md), [baseline](baseline.md) | Its figures and goals; the first commit that did the job |
| [choosing-the-port](choosing-the-port.md), [size-of-a-trial](size-of-a-trial.md) | Comparing explanations, and on which hits |
| [overlapping-faults](overlapping-faults.md), [sibling-faults](sibling-faults.md) | Several faults at once |
| [reroutes-and-black-holes](reroutes-and-black-holes.md), [dead-tor](dead-tor.md) | Total loss and route changes |
| [late-witnesses](late-witnesses.md), [trusting-the-loads](trusting-the-loads.md) | When "no report" does not mean "no harm" |
| [shapes-of-routes](shapes-of-routes.md) | Keeping up with a lossy fabric |
