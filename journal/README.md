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
| [flip-during-a-read](flip-during-a-read.md) | A bit that flipped during a query was served |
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
| [one-pool-of-cores](one-pool-of-cores.md) | CI takes its cores from one pool |
| [honest-simulation](honest-simulation.md) | A simulation that can prove the locator wrong |
| [history-checker](history-checker.md) | Checking the collectors' promises from outside |

## The mapped locator

| file | decision |
|---|---|
| [locator-seam](locator-seam.md) | A seam, so that the locator can be replaced |
| [small-wheel](small-wheel.md) | The small wheel: which five-tuples, and how they are counted |
| [mapped-traces](mapped-traces.md) | One queue of traces |
| [paths-between-traces](paths-between-traces.md) | When a traced path holds |
| [missing-rows](missing-rows.md) | Harmed and clean trains must enter the rows together |
| [deciding-places](deciding-places.md) | Deciding places from rows |
| [steering](steering.md) | What the locator orders |
| [balancing-mapped-rates](balancing-mapped-rates.md) | Balancing the rates of mapped five-tuples |
| [life-of-findings](life-of-findings.md) | The life of the new locator's findings |
| [coverage-from-the-map](coverage-from-the-map.md) | Coverage from the map |
| [mapped-locator-gate](mapped-locator-gate.md) | How far the mapped locator is from being the default |

## Bugs of version 0.5.0

Numbers are those of the independent tests' list, and letters those of the list of admitted bugs. Any that is not here was not reached.

| bug | state | files |
|---|---|---|
| 1.1 Retention deleted unread reports | fixed, and lost evidence is a recorded gap; a failover or load amid backlogs still leaves some faults only listed | [reports-stay-until-read](reports-stay-until-read.md), [undecided-reports-were-pruned](undecided-reports-were-pruned.md), [how-long-reports-wait](how-long-reports-wait.md), [unweighed-reports-are-a-gap](unweighed-reports-are-a-gap.md), [an-overcount-became-the-baseline](an-overcount-became-the-baseline.md), [all-since-rounded-down](all-since-rounded-down.md), [backlogs-amid-a-failover](backlogs-amid-a-failover.md) |
| 1.2, 1.12 Evidence went as noise | fixed; 1.12 only narrowly | [evidence-taken-for-noise](evidence-taken-for-noise.md), [readdressed-evidence-went-as-noise](readdressed-evidence-went-as-noise.md), [how-long-reports-wait](how-long-reports-wait.md) |
| 1.3 One upload stopped every node | fixed | [one-upload-stopped-every-node](one-upload-stopped-every-node.md), [large-uploads-together](large-uploads-together.md) |
| 1.4 An heir retired another's ids | fixed | [heir-retired-ids](heir-retired-ids.md), [lagging-node-took-a-former-holder](lagging-node-took-a-former-holder.md) |
| 1.5 A refused report blocked the rest | fixed | [refused-report-blocked-the-rest](refused-report-blocked-the-rest.md), [moved-agents-backlog](moved-agents-backlog.md), [refusal-split-a-backlog](refusal-split-a-backlog.md) |
| 1.6 Backlogs on slow links and in staging | fixed | [backlog-on-a-slow-link](backlog-on-a-slow-link.md), [answers-to-parts](answers-to-parts.md) |
| 1.7 Handover to a slow follower | fixed for syncs of 0.25 s; at 0.9 s tried and failed (the slow leader paged 7 of 10) | [handover-to-a-slow-follower](handover-to-a-slow-follower.md), [claims-lost-in-a-handover](claims-lost-in-a-handover.md) |
| 1.8, c3 A hung write | fixed | [a-write-that-hangs](a-write-that-hangs.md) |
| 1.9, 2.3 The timeline's callers | fixed | [timeline-counts-hosts](timeline-counts-hosts.md) |
| 1.10 Answers to parts; reused and shared upload ids | fixed | [answers-to-parts](answers-to-parts.md), [resent-part-undid-its-receipt](resent-part-undid-its-receipt.md), [callers-shared-an-upload-id](callers-shared-an-upload-id.md) |
| 1.11 Members before 0.4.0 | fixed, by refusal | [members-before-0.4.0](members-before-0.4.0.md) |
| 1.13, 8.1 Unreported flips | tried and failed: it was not reproduced. Two other losses of flips are fixed | [flips-unreported-once](flips-unreported-once.md), [a-growing-ring-lost-arrivals](a-growing-ring-lost-arrivals.md) |
| 2.1, 2.5 Proof of an address | fixed | [two-tokens-of-six](two-tokens-of-six.md), [restore-locked-out-renamed-hosts](restore-locked-out-renamed-hosts.md) |
| 2.2 A reopening node took anyone's reports | fixed | [unreadable-claims](unreadable-claims.md) |
| 2.4 Lost pauses, and lifts | fixed | [lift-freed-another-machine](lift-freed-another-machine.md), [two-of-three](two-of-three.md) |
| 3.1 Standing faults | fixed in part, given spare cores: beside 120 on 300 hosts floor faults are missed, and `DropsightBlind` pages | [standing-faults-blinded-the-leader](standing-faults-blinded-the-leader.md), [a-throng-of-standing-faults](a-throng-of-standing-faults.md) |
| 3.2 The leader's memory | tried and failed: after a failover in the 10-minute run, on four cores, the leader held 12.7 GB | [the-leaders-backlog-had-no-bound](the-leaders-backlog-had-no-bound.md), [a-throng-of-standing-faults](a-throng-of-standing-faults.md) |
| 3.3 Unweighed time passed for quiet | fixed for lag; in that run live findings still closed after the failover, untraced | [unweighed-time-passed-for-quiet](unweighed-time-passed-for-quiet.md), [a-throng-of-standing-faults](a-throng-of-standing-faults.md) |
| 3.4, d2 A standing warning took a neighbour's fault | fixed | [beside-a-standing-warning](beside-a-standing-warning.md), [a-warning-paged-for-late-or-queued-probes](a-warning-paged-for-late-or-queued-probes.md) |
| c6 A wrong lag | fixed | [an-election-forgot-the-lag](an-election-forgot-the-lag.md), [the-lag-stood-still](the-lag-stood-still.md), [scrapes-without-the-fleet](scrapes-without-the-fleet.md) |
| c2 A brief disk failure beside a dead node | fixed; a restart still waits | [full-disk-beside-a-dead-node](full-disk-beside-a-dead-node.md) |
| 4.1 `between` after loads | fixed | [between-by-ids](between-by-ids.md), [between-after-an-undone-load](between-after-an-undone-load.md), [between-after-an-upgrade](between-after-an-upgrade.md) |
| 4.2 Silences by name | fixed | [one-silence-two-cables](one-silence-two-cables.md), [one-history-twice](one-history-twice.md), [half-a-lift](half-a-lift.md), [namesake-listed-as-paused](namesake-listed-as-paused.md) |
| 4.3, b2 Wrong matches | fixed; a new host on a revoked address is still revoked, and the load says so | [two-of-three](two-of-three.md), [two-witnesses-one-fact](two-witnesses-one-fact.md), [load-revoked-in-silence](load-revoked-in-silence.md), [successor-became-the-retired-host](successor-became-the-retired-host.md), [silence-moved-with-a-far-end](silence-moved-with-a-far-end.md), [dry-run-passed-a-refused-load](dry-run-passed-a-refused-load.md) |
| 4.4 Repairs by name | fixed | [repairs-by-ids](repairs-by-ids.md), [returning-cables](returning-cables.md), [cable-took-its-siblings-silence](cable-took-its-siblings-silence.md), [cable-renamed-while-away](cable-renamed-while-away.md) |
| 4.5 Two quick loads | fixed | [one-writer-of-the-cabling](one-writer-of-the-cabling.md) |
| 4.6 Loads paged a fault again | fixed | [first-topology-paged-twice](first-topology-paged-twice.md), [list-paged-again-after-a-load](list-paged-again-after-a-load.md) |
| 4.7 Queries and lagging nodes | fixed | [queries-by-their-time](queries-by-their-time.md), [lagging-node-old-name](lagging-node-old-name.md), [staged-parts-kept-an-old-name](staged-parts-kept-an-old-name.md) |
| 4.8 Flags and unused files | fixed | [flags-of-removed-nodes](flags-of-removed-nodes.md), [unused-topology-file](unused-topology-file.md) |
| d27 A renaming split a finding | fixed | [renamings-in-the-simulation](renamings-in-the-simulation.md) |
| Swapped addresses stranded agents | fixed | [swapped-addresses-stranded-agents](swapped-addresses-stranded-agents.md) |
| 5.1 to 5.4 Silent next hops | fixed; a dead cable beside a stale entry also pages its leaf, and an IPsec policy without keys pages a link | [a-dead-layer-2-uplink](a-dead-layer-2-uplink.md), [one-rack-mate-hid-arrivals](one-rack-mate-hid-arrivals.md), [judging-silent-gateways-again](judging-silent-gateways-again.md), [next-hops-beside-other-trouble](next-hops-beside-other-trouble.md), [past-the-neighbour-table](past-the-neighbour-table.md), [a-stale-mate-hid-a-dead-cable](a-stale-mate-hid-a-dead-cable.md), [neighbours-entries-for-the-host](neighbours-entries-for-the-host.md) |
| 5.5, 5.6 Blind hosts | fixed; a partial black hole amid bursts of routes is open | [looking-again-at-routes](looking-again-at-routes.md), [drops-that-no-finding-counts](drops-that-no-finding-counts.md), [a-blackout-amid-bursts-of-routes](a-blackout-amid-bursts-of-routes.md), [a-dead-mate-behind-tbf](a-dead-mate-behind-tbf.md) |
| 5.7 A silent rack | fixed | [silent-rack-got-no-probes](silent-rack-got-no-probes.md) |
| A dead way out also pages its leaf | fixed | [a-dead-way-out-pages-its-leaf](a-dead-way-out-pages-its-leaf.md) |
| d6 Host trouble blames a link | fixed for dying hosts and stale entries; starved queues and brief stops not reached | [two-failing-nics](two-failing-nics.md) |
| d25 A policer passes for corruption | tried and failed: the fix dropped real flips | [vouching-for-each-nic](vouching-for-each-nic.md) |
| e7 A dead cable gives only `host_route` | fixed, but for a cable that died before the agent started, and drops in shapers | [past-the-neighbour-table](past-the-neighbour-table.md) |
| d16 Faults beside a silent gateway | fixed in part: on a fresh seed 3 of 7 are named and paged once, and the others listed | [faults-beside-a-silent-gateway](faults-beside-a-silent-gateway.md) |
| 6.1, d15 Bit errors, classes and jumbo frames | fixed in part: see `full-size-only` | [worst-hit-traffic](worst-hit-traffic.md), [bit-errors-from-the-start](bit-errors-from-the-start.md) |
| 6.2 `verify` invented loss | fixed | [forgotten-is-not-zero](forgotten-is-not-zero.md) |
| 6.3 Corrected and new webhooks | fixed | [corrected-webhook](corrected-webhook.md), [restore-untold](restore-untold.md) |
| 6.4 An old 404 | fixed | [old-denial](old-denial.md) |
| 6.5 False pages | fixed | [away-member-recurrence](away-member-recurrence.md), [blind-after-catching-up](blind-after-catching-up.md), [relabelled-alert](relabelled-alert.md) |
| 6.6 The hook and a flapping link | fixed | [hook-and-flapping-link](hook-and-flapping-link.md) |
| 6.7 `--follow`; `between` without a topology | fixed | [follow-since](follow-since.md), [between-without-topology](between-without-topology.md) |
| Pages lost at Alertmanager | fixed; in return, an Alertmanager that crashes just after a page can page again | [alertmanager-restart-lost-a-page](alertmanager-restart-lost-a-page.md), [rejected-batch](rejected-batch.md) |
| Alertmanager's limit on silences | `status` says so; the alert can still page | [rejected-silences](rejected-silences.md) |
| False `clean` from `probe` and `verify`; `doctor`'s advice | fixed | [probe-dead-tuples](probe-dead-tuples.md), [clean-up-to-a-size-never-sent](clean-up-to-a-size-never-sent.md), [doctor-beside-probe](doctor-beside-probe.md) |
| d10 `verify` and a one-way drain | fixed where the leader has traces from before the drain | [dead-or-drained](dead-or-drained.md) |
| d11, d13 Wrong answers of `between` | fixed for reported faults | [between-before-a-hosts-delay](between-before-a-hosts-delay.md), [silent-switch-called-drained](silent-switch-called-drained.md) |
| d12 `clean` over drains | fixed for most long one-way drains; the rest is open | [one-way-drains](one-way-drains.md) |
| d14 `verify` misses few five-tuples | tried and failed: more five-tuples did not help enough | [verify-tries-few-five-tuples](verify-tries-few-five-tuples.md) |
| d26 An Alertmanager that may not be read | open | [unread-alertmanager](unread-alertmanager.md) |
| 7.3 One layer-2 switch | fixed at the second attempt | [one-layer-2-switch](one-layer-2-switch.md) |
| 7.4, d21 Beside a wrong row | fixed | [beside-a-wrong-row](beside-a-wrong-row.md) |
| 7.5, d9, d33 Other fabrics | fixed | [port-at-switch](port-at-switch.md), [onset-without-a-topology](onset-without-a-topology.md), [chassis](chassis.md), [standby-leaf](standby-leaf.md) |
| 7.6 An uplink that was only listed | fixed | [an-uplink-tied-with-its-spine](an-uplink-tied-with-its-spine.md) |
| 7.1, d1 Wrong places | several causes fixed; fresh runs still show others | [two-faults-that-feed-a-link](two-faults-that-feed-a-link.md), [three-more-wrong-places](three-more-wrong-places.md), [an-idle-link-in-a-dead-group](an-idle-link-in-a-dead-group.md), [a-weight-that-fell-paged-the-background](a-weight-that-fell-paged-the-background.md), [links-with-the-same-traffic](links-with-the-same-traffic.md), [unreachable-hosts-that-were-not](unreachable-hosts-that-were-not.md), [pause-turned-a-dead-link-round](pause-turned-a-dead-link-round.md), [flips-traced-after-a-route-change](flips-traced-after-a-route-change.md) |
| d4 All ports of a rack | fixed for dead ports of up to eight hosts | [all-ports-of-a-rack](all-ports-of-a-rack.md) |
| d17 Loss passes for congestion | fixed for loss while the queue is empty | [a-floor-fault-passed-for-a-queue](a-floor-fault-passed-for-a-queue.md) |
| d18 A pod without power | fixed in simulated and virtual runs | [a-pod-without-power](a-pod-without-power.md) |
| d19 A hang pages again | tried: 7 of 60 seeds in place of 11, and not kept | [hang-pages-again](hang-pages-again.md) |
| d30 Miscounted hits | one cause fixed | [spells-counted-warnings-twice](spells-counted-warnings-twice.md) |
| Clean five-tuples that cleared nothing | fixed | [clean-on-a-detour](clean-on-a-detour.md) |
| a1 to a5, b1, b4, b5 | a1 fixed for refused reports, a3 for a full disk, a5's `seq`, b1 for revoked hosts and b4's probe key; the rest argued on paper only | [admitted-losses-that-stay](admitted-losses-that-stay.md), [a-reserve-for-a-full-disk](a-reserve-for-a-full-disk.md), [restore-reused-seq](restore-reused-seq.md), [what-a-revoked-host-kept](what-a-revoked-host-kept.md) |
| 7.2, e1 Unreported faults | causes fixed one by one, with no rule that holds for all; 8 of 547 faults of a fresh seed are unreported | [a-rival-that-no-survey-crossed](a-rival-that-no-survey-crossed.md), [tests-kept-hits-untraced](tests-kept-hits-untraced.md), [a-black-hole-kept-tests-away](a-black-hole-kept-tests-away.md), [a-cable-kept-its-switchs-outage](a-cable-kept-its-switchs-outage.md), [a-named-link-kept-its-siblings-hits](a-named-link-kept-its-siblings-hits.md), [covered-for-good](covered-for-good.md) |
| e5 A pair's black hole beside a dead link | tried and failed: the fix blamed healthy links | [pair-hole-beside-a-dead-link](pair-hole-beside-a-dead-link.md) |
| 8.2 The lab dropped a sync | fixed | [a-sync-that-never-returned](a-sync-that-never-returned.md) |
| Documents that disagreed | five corrected; four are open bugs of the product | [documents-that-disagreed](documents-that-disagreed.md) |
| A test's port was taken | fixed | [a-port-taken-in-between](a-port-taken-in-between.md) |
| The cost in time of all these | none stood out in two benchmarks | [cost-of-the-fixes-since-0.5.0](cost-of-the-fixes-since-0.5.0.md) |

## Bugs of version 0.4.0

| file | decision |
|---|---|
| [backlogs-saved-whole](backlogs-saved-whole.md) | A backlog is saved whole, so a rollback doubles nothing |
| [blind-with-no-lag](blind-with-no-lag.md) | The leader was blind, and its lag read 0 |
| [check-of-staged-uploads-and-stable-ids](check-of-staged-uploads-and-stable-ids.md) | An independent check of staged uploads and stable ids |
| [clean-for-which-traffic](clean-for-which-traffic.md) | Answers that were too good |
| [dead-hosts-trickle](dead-hosts-trickle.md) | A trickle for a dead host |
| [dead-or-drained](dead-or-drained.md) | Dead, or drained beside a sibling's hole? |
| [fixes-of-0.4.0](fixes-of-0.4.0.md) | Every fix of 0.4.0, with its cost |
| [noise-goes-first](noise-goes-first.md) | Noise goes first (compression is open) |
| [one-topology](one-topology.md) | The log is the one source of the topology |
| [outages-side-by-side](outages-side-by-side.md) | Two faults of inquiries beside each other |
| [picking-or-unvouched](picking-or-unvouched.md) | A link that only seems to pick pairs |
| [posing-as-a-dead-host](posing-as-a-dead-host.md) | Posing as a host that is down |
| [receivers-come-and-go](receivers-come-and-go.md) | One page while receivers come and go, and none lost |
| [routes-in-use](routes-in-use.md) | Which changes of routing can have moved a probe |
| [silent-gateways](silent-gateways.md) | A silent gateway, or a cable that is dead one way |
| [stable-ids](stable-ids.md) | Names served as identity |
| [timeline-follows-a-majority](timeline-follows-a-majority.md) | The timeline follows a majority of agents |
| [vouching-for-each-nic](vouching-for-each-nic.md) | Vouching for each NIC, and other trouble of hosts |

## Bugs of version 0.3.0

One file for each bug: who found it, how it showed, its cause, the fix with its cost, and the attempts that failed. The README lists those that are [still open](../README.md#known-issues).

### Lost data and undone commands

| file | bug |
|---|---|
| [removed-node-leads](removed-node-leads.md) | A removed node led again |
| [unsafe-removals](unsafe-removals.md) | Removals that lost the data or stopped the group |
| [growth-hidden-from-a-start](growth-hidden-from-a-start.md) | A start that had not heard of the group's growth |
| [trusting-a-lost-file](trusting-a-lost-file.md) | `--trust-disk` trusted a file that it had set aside |
| [restoring-twice](restoring-twice.md) | One backup, restored twice |
| [loads-rewrote-findings](loads-rewrote-findings.md) | A topology load rewrote saved findings |
| [drain-and-load-beside-a-fault](drain-and-load-beside-a-fault.md) | A drain and a load beside a known fault opened a second finding |
| [load-forgot-the-traces](load-forgot-the-traces.md) | After a load, a faint fault was only listed with its sibling |
| [never-closed-after-a-load](never-closed-after-a-load.md) | A finding never closed once a load left its place without traffic |
| [renamed-switch-split-a-finding](renamed-switch-split-a-finding.md) | Renaming a switch splits a lasting fault's finding (open) |
| [old-files-undo-a-load](old-files-undo-a-load.md) | An old file undid a `topology load` |
| [rebuilt-after-an-upgrade](rebuilt-after-an-upgrade.md) | A rebuilt node brought back files from before the upgrade |
| [load-undone-from-0.1](load-undone-from-0.1.md) | An upgrade from 0.1.0 undid a load |
| [commands-take-turns](commands-take-turns.md) | A failed `resume` undid a later `pause` |
| [orders-in-mid-upgrade](orders-in-mid-upgrade.md) | An older leader dropped a pause, or ignored a revocation |
| [standing-down-on-a-full-disk](standing-down-on-a-full-disk.md) | An agent with a full disk probed through a pause |
| [roster-with-an-amendment](roster-with-an-amendment.md) | Replacing a host froze every agent's orders |
| [renamed-hosts](renamed-hosts.md) | Renaming a host lost its reports, its pause and its revocation |
| [back-from-repair](back-from-repair.md) | A host that returned to the topology could not deliver its reports |
| [renamed-while-cut-off](renamed-while-cut-off.md) | A load forgot a cut-off host, or the pause of a spare |
| [swapped-names](swapped-names.md) | A pause stayed with a name that went to another machine |
| [swapped-files](swapped-files.md) | A revoked host's file for its former name went on working |
| [flags-after-a-restore](flags-after-a-restore.md) | A restore kept the backup's flags for good |
| [wrong-clock-after-a-restore](wrong-clock-after-a-restore.md) | A restore brought back a clock's old error |
| [init-and-hosts-files](init-and-hosts-files.md) | `init` overwrote hosts' private keys |
| [findings-list-kept-reports](findings-list-kept-reports.md) | A finding listed reports that were gone |
| [expired-finding-returns](expired-finding-returns.md) | A finding that had expired came back under a new id |
| [old-findings-doubled](old-findings-doubled.md) | A new leader doubled old findings |
| [revoked-namesake](revoked-namesake.md) | Revoking a renamed host stopped its namesake |
| [rack-pause-changed-racks](rack-pause-changed-racks.md) | A load moved a rack's pause to another rack |
| [resume-during-a-plan](resume-during-a-plan.md) | A resumed host was paused again for a moment |
| [chmod-undid-a-load](chmod-undid-a-load.md) | A `chmod` let an old edit undo a load |
| [verify-in-capitals](verify-in-capitals.md) | A test did not join a finding after a change of letter case |
| [rolled-back-agent-disk](rolled-back-agent-disk.md) | A rolled-back disk doubled evidence |
| [restarts-grew-the-spool](restarts-grew-the-spool.md) | Restarts grew a cut-off agent's spool without a bound |
| [cut-topology-files](cut-topology-files.md) | A topology file that is cut short |

### Security

| file | bug |
|---|---|
| [revoked-and-removed](revoked-and-removed.md) | A revoked host reported again once it had left the topology |
| [revoked-address-returns](revoked-address-returns.md) | A revoked host came back under a new name, two loads later |
| [revocation-under-a-returning-name](revocation-under-a-returning-name.md) | A revocation was lost when a host got an earlier name back |
| [revoking-during-a-load](revoking-during-a-load.md) | A revocation missed a host that was just being renamed |
| [revocations-in-log-order](revocations-in-log-order.md) | A new leader saved a revoked host's reports |
| [revoking-an-expired-agent](revoking-an-expired-agent.md) | `revoke` did not stop an agent whose certificate had expired |
| [rotation-after-a-revocation](rotation-after-a-revocation.md) | `rotate-key --force` put in use a key that the revoked host had |
| [namesakes](namesakes.md) | `db1` and `db1.dc2` were taken for each other |

### Hangs

| file | bug |
|---|---|
| [leader-that-commits-nothing](leader-that-commits-nothing.md) | A leader that commits nothing |
| [slow-links](slow-links.md) | Entries that never arrived over slow links |
| [snapshots-without-end](snapshots-without-end.md) | A node behind a slow link got one snapshot after another |
| [no-inodes](no-inodes.md) | A leader without inodes |
| [places-for-peers](places-for-peers.md) | A full node turned its peers away |
| [removal-overtaken](removal-overtaken.md) | A removal that had failed undid a later add |
| [failing-disk-elections](failing-disk-elections.md) | A node with a failing disk deposed every leader |
| [restart-beside-a-dead-node](restart-beside-a-dead-node.md) | A restart while another node is down (open; its fix lost data) |
| [nothing-was-done](nothing-was-done.md) | 503 for what was done, and 403 from a frozen node |
| [commands-and-hung-nodes](commands-and-hung-nodes.md) | A command waited two minutes for a node that hung |
| [standing-faults-fill-the-leader](standing-faults-fill-the-leader.md) | A few standing faults filled the leader's core |
| [sites-without-end](sites-without-end.md) | Findings that copied each other's sites without end |
| [pause-waits-for-a-plan](pause-waits-for-a-plan.md) | A topology that is slow to plan held up `pause` |

### Pages and the drain hook

| file | bug |
|---|---|
| [late-return-pages](late-return-pages.md) | A fault whose reports came late never paged |
| [our-silence-mutes-pages](our-silence-mutes-pages.md) | dropsight's own silence muted pages for a day |
| [hook-goes-by-now](hook-goes-by-now.md) | The drain hook drained beside a dead cable, and on stale events |
| [rates-after-an-election](rates-after-an-election.md) | Healthy links showed as drained, and drained ones as healthy |
| [pages-need-only-posts](pages-need-only-posts.md) | An Alertmanager that refused reads got no page |
| [ack-covers-one-host](ack-covers-one-host.md) | Acknowledging one dead host muted hosts that died later |
| [hook-counted-dead-links](hook-counted-dead-links.md) | The drain hook counted on a dead downlink, and on a parallel cable that was down |
| [handover-by-turns](handover-by-turns.md) | A webhook on the leader's loopback blocked the handover |
| [one-pause-hides-dead-fleet](one-pause-hides-dead-fleet.md) | One paused host turned off DropsightNotWatching |
| [alerts-keep-their-labels](alerts-keep-their-labels.md) | A changed --alert-label left alerts firing for a day |
| [slow-webhook](slow-webhook.md) | A slow webhook held other findings' pages |
| [returning-alertmanager](returning-alertmanager.md) | A returning Alertmanager paged again for every fault of its downtime |
| [hold-across-leaders](hold-across-leaders.md) | A change of leader resolved a brief fault before it had paged |
| [handover-for-repeats](handover-for-repeats.md) | A leader that could not repeat an alert kept the lead |
| [woken-leader-fires-again](woken-leader-fires-again.md) | A leader that woke from a hang fired an alert that had been resolved |
| [hang-pages-again](hang-pages-again.md) | A standing fault pages again after the collectors hang (open) |
| [stray-alerts](stray-alerts.md) | A new URL for the same Alertmanager left alerts firing for a day |
| [shortlist-changes-untold](shortlist-changes-untold.md) | Webhooks never heard that a shortlist had changed |
| [recurrence-from-the-finding](recurrence-from-the-finding.md) | Two Alertmanagers held one returning fault under different labels |

### Healthy links and hosts that were blamed

| file | bug |
|---|---|
| [channels](channels.md) | Hosts with different ports or keys passed for a black hole |
| [guessed-times](guessed-times.md) | A reboot with a slow clock made a crash into a black hole |
| [timeline-from-agents](timeline-from-agents.md) | A collector that rebooted with a slow clock made a healthy link page |
| [brief-wrong-routes](brief-wrong-routes.md) | A route that was wrong for half a second paged the cable |
| [invented-flips](invented-flips.md) | Three healthy changes passed for corruption |
| [recalls-of-merged-hits](recalls-of-merged-hits.md) | Probes that came late stayed lost |
| [outliving-the-word](outliving-the-word.md) | A sender that died could not retract |
| [frozen-clocks](frozen-clocks.md) | A virtual machine that stood still with its clock |
| [bridges-without-offloads](bridges-without-offloads.md) | A bridge without offloads dropped probes unseen |
| [stalled-and-starved-hosts](stalled-and-starved-hosts.md) | Stalled and starved hosts |
| [inquiry-across-vrfs](inquiry-across-vrfs.md) | With VRFs, a dead host link paged three healthy switches |
| [silent-under-an-old-name](silent-under-an-old-name.md) | A renamed host was `silent` under its old name |
| [cloned-folders](cloned-folders.md) | A copied data folder labelled its original |
| [restart-labelled-twice](restart-labelled-twice.md) | One restart during an outage gave two findings |
| [stop-after-a-restart](stop-after-a-restart.md) | A failover closed the finding of a host that was still stopped |
| [goodbye-through-a-failover](goodbye-through-a-failover.md) | A failover forgot that an agent had stopped cleanly |
| [drift-after-a-restore](drift-after-a-restore.md) | A restore labelled healthy hosts `clock_drift` |
| [cable-that-the-file-lacks](cable-that-the-file-lacks.md) | Loss on a cable that the topology lacks named its sibling |

### Loss and flips that went unreported

| file | bug |
|---|---|
| [finishing-verdicts](finishing-verdicts.md) | New orders threw away the last 2 s of losses |
| [counting-every-flip](counting-every-flip.md) | Flips were dropped on their way to a finding |
| [garbled-frames](garbled-frames.md) | Garbled jumbo frames fill a leader, and held up reports |
| [foreign-vlan-tags](foreign-vlan-tags.md) | Frames of a foreign VLAN counted as delivered |
| [blocked-messages](blocked-messages.md) | A firewall on the port for messages blinded a host in silence |
| [filtered-messages](filtered-messages.md) | A switch's filter on the port for messages blinded a host in silence |
| [filtered-reminders](filtered-reminders.md) | A filter on the port for messages paged as a black hole |
| [busy-host-behind-a-dead-port](busy-host-behind-a-dead-port.md) | A busy host hid its dead port |
| [leg-dead-from-the-start](leg-dead-from-the-start.md) | A leg that is dead from the start is taken for a wrong gateway |
| [large-route-tables](large-route-tables.md) | A full routing table or a next hop object blinded the agent |
| [hung-agent-disk](hung-agent-disk.md) | A disk that hung held up every report |
| [garbled-spool](garbled-spool.md) | Garbled packets filled a cut-off agent's disk |
| [weak-fault-among-storms](weak-fault-among-storms.md) | Many storms crowded a weak fault out of the spool |
| [total-loss-without-a-topology](total-loss-without-a-topology.md) | Without a topology, total loss gave no finding |

### "Clean" and "over"

| file | bug |
|---|---|
| [unwatched-is-not-over](unwatched-is-not-over.md) | A fault that nobody watched was closed as over |
| [between-took-no-news-for-good](between-took-no-news-for-good.md) | `between` took no news for good news |
| [guessed-to-be-watched](guessed-to-be-watched.md) | `between` guessed that links were in use |
| [closed-after-a-resume](closed-after-a-resume.md) | A dead cable's finding closed just after a resume |
| [dead-cable-found-again](dead-cable-found-again.md) | A known dead cable gets a further finding (open) |
| [clean-after-a-clock-step](clean-after-a-clock-step.md) | A step of the collectors' clocks made a harmed span clean |
| [address-of-its-time](address-of-its-time.md) | `between` took an address for today's host |
| [verify-one-family-one-pair](verify-one-family-one-pair.md) | `verify` and `probe` gave wrong answers |
| [verify-skipped-a-renamed-cable](verify-skipped-a-renamed-cable.md) | `verify FINDING` skipped a renamed cable |
| [unplaced-finding-after-a-load](unplaced-finding-after-a-load.md) | A load made the time of a finding without a place clean |
| [probe-behind-a-shaper](probe-behind-a-shaper.md) | `probe` was clean while a host's drops hid the fabric's |
| [moves-between-other-links](moves-between-other-links.md) | `between` misses brief drains (open; fewer now) |
| [clean-before-a-restart](clean-before-a-restart.md) | `between` called an agent's last seconds clean |
| [clean-beside-a-finding](clean-beside-a-finding.md) | `between` called the edges of a fault clean |
| [verify-blamed-a-drained-link](verify-blamed-a-drained-link.md) | `verify` blamed a drained link for its sibling's hole |
| [probe-sent-less-than-asked](probe-sent-less-than-asked.md) | `probe` passed a size that it never sent |
| [listed-again-after-a-resume](listed-again-after-a-resume.md) | A listed black hole paged again after `resume` |
| [joined-an-acknowledged-finding](joined-an-acknowledged-finding.md) | A new total loss joined an acknowledged finding, and did not page |
| [first-rate-low](first-rate-low.md) | A finding's first version showed a third of a heavy loss |
| [way-back-looked-drained](way-back-looked-drained.md) | The way back of a dead link still paged again, with lists of healthy links (partly open) |
| [null-route-taken-for-way-back](null-route-taken-for-way-back.md) | A null route beside a dead link was taken for its way back, and did not page |
| [way-back-failover](way-back-failover.md) | A new leader gave the first dead direction of a cable a second finding |
| [way-back-dies-too](way-back-dies-too.md) | A cable that was dead one way paged again when ARP expired |
| [leg-not-tested](leg-not-tested.md) | A drained leg was not tested on its return |
| [undrained-link-not-tested](undrained-link-not-tested.md) | An undrained link was not tested |
| [switch-stops-answering](switch-stops-answering.md) | A switch that stopped answering passed for drained |
| [page-forgot-tests](page-forgot-tests.md) | The page forgot a failed test, and did not load beside other tabs |
| [rack-loss-after-a-stop](rack-loss-after-a-stop.md) | A rack's loss rose after the repair |

### Places and times

| file | bug |
|---|---|
| [both-uplinks-of-a-switch](both-uplinks-of-a-switch.md) | Floor faults on both uplinks of a switch were only listed |
| [cable-lossy-both-ways](cable-lossy-both-ways.md) | A cable that was lossy both ways had one port in no finding |
| [small-mtu-pages-again](small-mtu-pages-again.md) | A cable with a small MTU paged again and again |
| [restart-names-another-leaf](restart-names-another-leaf.md) | A restart of routing on one leaf named another too |
| [cable-dies-one-way-first](cable-dies-one-way-first.md) | A cable that died one way first paged twice (partly open) |
| [wrong-link-after-a-failover](wrong-link-after-a-failover.md) | A new leader's test named a healthy link |
| [three-ports-named-their-switch](three-ports-named-their-switch.md) | Floor faults on three links were called their switch |
| [dead-links-named-their-rack](dead-links-named-their-rack.md) | Two dead links had their rack's switch named too |
| [pair-hole-beside-a-dead-link](pair-hole-beside-a-dead-link.md) | A dead link hid a black hole for one pair of hosts |
| [dead-sibling-ended-unplaced](dead-sibling-ended-unplaced.md) | Of two dead siblings, one got no finding |
| [dropped-for-a-lapsing-rival](dropped-for-a-lapsing-rival.md) | A verdict was dropped, and never weighed again |
| [two-more-unreported](two-more-unreported.md) | Two ways to an unreported fault (open) |
| [drained-switch-named](drained-switch-named.md) | A drained, healthy spine was named for holes on its sibling's links |
| [dead-after-a-drain](dead-after-a-drain.md) | A link that returned dead from a drain got its sibling named |
| [sibling-takes-all](sibling-takes-all.md) | Of two siblings that lost 80%, one got no finding |
| [rack-of-two](rack-of-two.md) | Heavy loss on a host's link in a rack of two was only listed |
| [one-address-family](one-address-family.md) | A port that lost only IPv6 was only listed |
| [switch-reboots](switch-reboots.md) | What a switch's reboot did to the findings around it |
| [port-that-dies-or-recovers](port-that-dies-or-recovers.md) | A port that died after losing a little got two findings |
| [harm-withdrawn-for-one-hit](harm-withdrawn-for-one-hit.md) | A link that a test had named was withdrawn |
| [filter-taken-for-a-link](filter-taken-for-a-link.md) | A switch's filter was taken for its link |
| [last-check-of-places](last-check-of-places.md) | One check of every place, by the routes of its time |
| [outages-take-others-trains](outages-take-others-trains.md) | A total loss took another's trains |
| [own-hits-cleared-suspects](own-hits-cleared-suspects.md) | Wrong places: what was done, and what was not |
| [start-moved-by-a-later-fault](start-moved-by-a-later-fault.md) | A later fault moved a finding's `first_loss` |
| [storm-hits-in-a-failover](storm-hits-in-a-failover.md) | A failover lost a storm's unpublished hits |
| [failover-early-in-a-fault](failover-early-in-a-fault.md) | A failover early in a fault left only a list |
| [backlog-turns](backlog-turns.md) | Old hits kept a fault waiting under each new leader |
| [name-lost-in-a-failover](name-lost-in-a-failover.md) | A list stayed for good when leaders changed just before it was narrowed |
| [eager-surveyors](eager-surveyors.md) | A few hosts' surveys made a plain fault look lopsided |
| [late-under-strain](late-under-strain.md) | Late findings under strain: not fixed |
| [onset-cannot-be-exact](onset-cannot-be-exact.md) | Why `onset` cannot always be within 50 ms of the switch-on |

### Commands and files

| file | bug |
|---|---|
| [commands-that-did-more](commands-that-did-more.md) | Four commands did or said something other than was asked |
| [small-answers-of-queries](small-answers-of-queries.md) | Five small wrong answers of queries and events |
| [half-read-requests](half-read-requests.md) | A malformed request paused the fleet |
| [comments-in-topologies](comments-in-topologies.md) | Comments dropped rows, or became part of a name |
| [commented-out-rows](commented-out-rows.md) | A row or header that was commented out still counted |
| [netbox-sites](netbox-sites.md) | NetBox's `leaf1` of two sites became one switch |
| [names-that-mislead-import](names-that-mislead-import.md) | `topology import` went by names that only looked right |
| [started-or-refused](started-or-refused.md) | What an agent told systemd |
| [ready-while-locked-out](ready-while-locked-out.md) | `ready` said yes for an agent that every collector refused |
| [doctor-behind-the-firewall](doctor-behind-the-firewall.md) | `doctor` failed behind the deploy guide's own firewall rule |

### The checks

| file | bug |
|---|---|
| [checks-that-said-passed](checks-that-said-passed.md) | CI excused false blames, and passed stages that had not run |
| [changed-checks-reviewed](changed-checks-reviewed.md) | Four changed checks had become weaker |
| [found-by-testing-the-fixes](found-by-testing-the-fixes.md) | Bugs that tests of the last fixes found, and that are still open |
| [ci-failed-by-chance](ci-failed-by-chance.md) | Six ways in which CI failed by chance |
| [probe-lost-its-last-losses](probe-lost-its-last-losses.md) | `probe` stopped answering before its peer had judged |
| [lost-address-ended-the-agent](lost-address-ended-the-agent.md) | An agent exited when its host lost its address |
| [pause-did-not-stop-a-test](pause-did-not-stop-a-test.md) | A running test went on sending to a paused host |
| [two-renamings-at-once](two-renamings-at-once.md) | A load lost a rack's pause, or locked out a fleet |
| [last-dead-host](last-dead-host.md) | A host that stayed down hid under the alert of one that was back |
| [silence-passed-for-a-drain](silence-passed-for-a-drain.md) | Links were tested unasked after a partition |
| [dead-senders-losses](dead-senders-losses.md) | Dropping a dead sender's losses named its neighbour's link |
| [load-forgot-a-dead-link](load-forgot-a-dead-link.md) | A load elsewhere took a dead link for drained |
| [bursts-beside-a-queue](bursts-beside-a-queue.md) | Silent bursts on a congested port did not page |
| [standing-queue-paged](standing-queue-paged.md) | A standing queue paged |
| [rare-overflows](rare-overflows.md) | A queue that seldom overflows shows late (open) |
| [slow-hosts-named-an-uplink](slow-hosts-named-an-uplink.md) | Hosts that were held up together got their rack's link named |
| [four-wrong-places](four-wrong-places.md) | What a fresh seed showed after the last fix (two are open) |
| [backlog-after-the-pool](backlog-after-the-pool.md) | A late backlog named its own host's link |
| [a-few-merged-hits](a-few-merged-hits.md) | A few merged hits of a backlog named a healthy host's link |
| [two-ports-listed-their-uplinks](two-ports-listed-their-uplinks.md) | Lossy ports of two hosts listed their leaf's uplinks |
| [all-ports-of-a-rack](all-ports-of-a-rack.md) | Faults on most or all of a rack's ports blamed its uplinks or its leaf (partly open) |
| [forgotten-as-it-closed](forgotten-as-it-closed.md) | After a long partition, each backlog paged again |
| [timeline-stood-still-in-a-restore](timeline-stood-still-in-a-restore.md) | A restore set the timeline back, and CI failed by chance |
| [paused-collectors](paused-collectors.md) | A fault during a pause of the collectors got no finding |
| [full-disk-beside-a-dead-node](full-disk-beside-a-dead-node.md) | A disk that was full for a moment stopped a group of two (open) |
| [what-the-fixes-cost-in-time](what-the-fixes-cost-in-time.md) | Three benchmarks against 0.3.0 |
| [uneven-retraces](uneven-retraces.md) | An uneven hash had retraces name a healthy spine's links |
| [reordering-paged-as-loss](reordering-paged-as-loss.md) | Reordering on a noisy link paged as loss (open) |
| [restart-only-listed](restart-only-listed.md) | A restart of routing gave two lists, and a late page (open) |
| [idle-disk-passes-for-fast](idle-disk-passes-for-fast.md) | A leader handed over among disks that were all as slow |
| [skipped-locator-cases](skipped-locator-cases.md) | Ten of the locator's cases were skipped |
| [tests-on-two-cores](tests-on-two-cores.md) | The README's test command failed on 2 cores |
| [history-with-operations](history-with-operations.md) | An operator's work in the history check |

## Since version 0.7.0

**Some of this work is only in [patches](work-kept-as-patches.md).** That entry says which, and overrules the states below.

| file | subject |
|---|---|
| [a-disk-that-keeps-failing](a-disk-that-keeps-failing.md) | A disk that kept failing grew a cut-off agent's spool without a bound |
| [a-leader-for-four-thousand-agents](a-leader-for-four-thousand-agents.md) | A leader for 4,000 real agents: counting and fitting, kept as a patch |
| [a-leader-that-went-at-36-s](a-leader-that-went-at-36-s.md) | A change of leader that no event caused |
| [a-new-ethernet-address-across-a-restart](a-new-ethernet-address-across-a-restart.md) | A new Ethernet address across a restart paged the link |
| [a-played-fleet-like-a-real-one](a-played-fleet-like-a-real-one.md) | A played fleet that loads the leader as a real one does |
| [a-quick-listing-and-long-tapes](a-quick-listing-and-long-tapes.md) | A quick listing of reports, and tapes that hold a whole run |
| [a-refused-probe-was-counted-twice](a-refused-probe-was-counted-twice.md) | A probe that a shaper refused was counted twice |
| [a-second-answer-took-back-the-first](a-second-answer-took-back-the-first.md) | A second answer took back the first |
| [an-answer-without-terms-ended-a-hold](an-answer-without-terms-ended-a-hold.md) | An answer without terms ended an earlier hold |
| [an-old-test-replaced-a-newer](an-old-test-replaced-a-newer.md) | An old clean test replaced a newer failed one |
| [anothers-ipsec-peer-voided-the-host](anothers-ipsec-peer-voided-the-host.md) | Another program's dead IPsec peer voided all that a host sent |
| [calling-from-a-revoked-address](calling-from-a-revoked-address.md) | A revoked machine took a new name from its own address |
| [chance-failures-counted](chance-failures-counted.md) | CI's chance failures, counted |
| [dark-rack-without-a-route](dark-rack-without-a-route.md) | A rack without power never paged under BGP, or under a leader that kept stalling |
| [growth-across-a-lull](growth-across-a-lull.md) | A link that came back a hundred times worse paged nobody |
| [labels-took-the-lead-away](labels-took-the-lead-away.md) | Labels could cost the leader its lead, and act on a terminal |
| [open-leads-drains-and-pages](open-leads-drains-and-pages.md) | Open leads on drains and pages |
| [pages-bounded-by-memory](pages-bounded-by-memory.md) | Large reports took the leader to 5 GB |
| [panics-are-contained](panics-are-contained.md) | A panic no longer ends a collector |
| [path-left-state-on-servers](path-left-state-on-servers.md) | `path` left state on servers |
| [path-took-the-other-nic](path-took-the-other-nic.md) | `path` took the other NIC, and was clean for a paused host |
| [probe-called-a-wait-a-drop](probe-called-a-wait-a-drop.md) | `probe` called the fabric's losses a host's drops |
| [reserve-while-a-sync-hangs](reserve-while-a-sync-hangs.md) | A crash lost the reports that came while a sync hung |
| [review-called-unwatched-time-good](review-called-unwatched-time-good.md) | `review` called unwatched time good, and took a present rate for a day's |
| [revocations-and-a-rolled-back-disk](revocations-and-a-rolled-back-disk.md) | A disk that was rolled back undid revocations for good |
| [revocations-are-merged](revocations-are-merged.md) | An agent's copy of the revocations replaced the list |
| [safe-drains-that-did-harm](safe-drains-that-did-harm.md) | Drains that were called safe, and did harm |
| [slow-disks-test-was-uneven](slow-disks-test-was-uneven.md) | The test of equally slow disks made them unequal |
| [stopped-agent-in-a-dark-rack](stopped-agent-in-a-dark-rack.md) | One stopped agent in a dark rack made every drain unknown |
| [tests-misjudged-their-trains](tests-misjudged-their-trains.md) | Tests take their trains to be of the fleet's mean length, and a patch |
| [the-hook-on-real-routers](the-hook-on-real-routers.md) | The drain hook had no test on real routers |
| [unplaced-host-in-a-named-finding](unplaced-host-in-a-named-finding.md) | The locator panicked beside a host that the topology lacked |
| [verify-at-a-low-limit](verify-at-a-low-limit.md) | `verify` takes minutes at a low limit |
| [verify-ended-the-leader](verify-ended-the-leader.md) | One `verify` ended the leader |
| [what-collectors-write-to-disk](what-collectors-write-to-disk.md) | What collectors write to disk, and how long the room for reports lasts |
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes at full size, and what stands in the way |
| [work-kept-as-patches](work-kept-as-patches.md) | Work that is kept as patches, and the run of CI that failed |

## Bugs of version 0.7.0

Independent tests and a reading of the code found the numbered bugs. Those with an A were known before, and are listed only if they were taken up. The last rows were suspected, or turned up during the fixes.

| no. | bug | state | entry |
|---|---|---|---|
| 1.1 | `verify` ends the leader | Fixed | [verify-ended-the-leader](verify-ended-the-leader.md), [panics-are-contained](panics-are-contained.md) |
| 1.2 | `path` opens a host's firewall, or cuts a container off | Fixed | [path-left-state-on-servers](path-left-state-on-servers.md) |
| 1.3 | `path` gives a live socket an error | Fixed | [path-left-state-on-servers](path-left-state-on-servers.md) |
| 1.4 | An agent's copy replaces the revocations | Fixed | [revocations-are-merged](revocations-are-merged.md) |
| 1.5 | Large reports take the leader to 5 GB | Fixed | [pages-bounded-by-memory](pages-bounded-by-memory.md) |
| 1.6 | The locator panics beside an unplaced host | Fixed | [unplaced-host-in-a-named-finding](unplaced-host-in-a-named-finding.md) |
| 2.1 | The hook drains onto a black hole | Fixed | [safe-drains-that-did-harm](safe-drains-that-did-harm.md) |
| 2.2 | A safe drain cuts two racks apart | Fixed, as are two drains at once | [safe-drains-that-did-harm](safe-drains-that-did-harm.md) |
| 2.3 | A sibling that is down vouches for a drain, and the leader's lag is ignored | Fixed | [safe-drains-that-did-harm](safe-drains-that-did-harm.md) |
| 2.4 | A dark rack never pages under BGP, or under a stalling leader | Fixed | [dark-rack-without-a-route](dark-rack-without-a-route.md) |
| 2.5 | A link that returns far worse pages nobody | Fixed in store format 9. Eightfold growth can page too | [growth-across-a-lull](growth-across-a-lull.md) |
| 2.6 | An old `clean` replaces a newer failed test | Fixed | [an-old-test-replaced-a-newer](an-old-test-replaced-a-newer.md) |
| 3.1 | The leader never catches up with 4,000 real agents | Tried and failed. A patch names the standing faults of a played fleet in time, but misses floor faults, and has not kept up with real agents | [a-leader-for-four-thousand-agents](a-leader-for-four-thousand-agents.md) |
| 3.2 | Healthy places are named and confirmed beside 8 to 14 standing faults | Tried, and not in the product. The patch had a wrong place in 2 of 27 runs, against 5, on seeds that were used to tune it | [a-leader-for-four-thousand-agents](a-leader-for-four-thousand-agents.md) |
| 3.3 | A lossy spine has a healthy link confirmed, and a lossy leaf pages nine times | Tried, and not in the product. The patch cures one case of three | [a-leader-for-four-thousand-agents](a-leader-for-four-thousand-agents.md) |
| 3.4 | A fault behind settled ones is never named; unchanged links page again, and a repaired one stays open | Tried, and not in the product. The patch names the hidden fault, but a repaired link can stay open | [a-leader-for-four-thousand-agents](a-leader-for-four-thousand-agents.md) |
| 3.5 | Two standing faults hide a heavier one, or take its flips | Not reached. The patch does not change it | [a-leader-for-four-thousand-agents](a-leader-for-four-thousand-agents.md) |
| 3.6 | A healthy link is blamed after the leader's death, at 4,000 hosts | Not reached. The patch has such blames too | [a-leader-for-four-thousand-agents](a-leader-for-four-thousand-agents.md) |
| 3.7 | Healthy links are named on a starved machine | Not reached | |
| 3.8 | A healthy parallel cable is named if a spine answers from one cable | Not reached | |
| 3.9 | A standing null route pages again, and loss of medium packets passes for congestion | Not reached | |
| 3.10 | 4 of 250 random runs name a healthy place | Not reached | |
| 4.1 | A default route moves an unreachable host or rack to the border leaf | Open, and no cure was tried (`moved-to-border`) | [changed-checks-reviewed](changed-checks-reviewed.md) |
| 4.2 | An LLDP alias names the next server's port | Open, and no cure was tried (`lldp-alias`) | [changed-checks-reviewed](changed-checks-reviewed.md) |
| 4.3 | A late rack erases the map, and a dead host link or a clash of names blocks the search | Open, and no cure was tried (`discovery-stops`) | [changed-checks-reviewed](changed-checks-reviewed.md) |
| 4.4 | A load loses acknowledgements and silences, and a difference outlives its repair | Open, and no cure was tried (`load-forgets`, `difference-stays`) | [changed-checks-reviewed](changed-checks-reviewed.md) |
| 4.5 | Leaves get wrong or changing names | Open, and no cure was tried (`leaf-names`) | [changed-checks-reviewed](changed-checks-reviewed.md) |
| 4.6 | `import` crosses parallel cables, joins namesakes and keeps a management port | Open, and no cure was tried (`wrong-import`) | [changed-checks-reviewed](changed-checks-reviewed.md) |
| 5.1 | A busy host discards one real loss in seven | Fixed, as a unit test shows. `1000-agents` was not rerun | [a-second-answer-took-back-the-first](a-second-answer-took-back-the-first.md) |
| 5.2 | Another program's dead IPsec peer has healthy links named | Fixed | [anothers-ipsec-peer-voided-the-host](anothers-ipsec-peer-voided-the-host.md) |
| 5.3 | A busy shaper hides lasting loss | Fixed for queues of under 20 ms. Longer ones were not tried (`long-host-queue`) | [a-refused-probe-was-counted-twice](a-refused-probe-was-counted-twice.md) |
| 5.4 | A new Ethernet address across a restart pages the link | Fixed if the agent keeps its data folder | [a-new-ethernet-address-across-a-restart](a-new-ethernet-address-across-a-restart.md) |
| 6.1 | `path` takes the other NIC, is `clean` for a paused host, and fails behind NAT | Fixed | [path-took-the-other-nic](path-took-the-other-nic.md), [path-left-state-on-servers](path-left-state-on-servers.md) |
| 6.2 | `review` calls unwatched minutes good | Fixed | [review-called-unwatched-time-good](review-called-unwatched-time-good.md) |
| 6.3 | `review` shows a wrong rate, and lists healthy links as faint | Fixed | [review-called-unwatched-time-good](review-called-unwatched-time-good.md), [pages-bounded-by-memory](pages-bounded-by-memory.md) |
| 6.4 | `verify` takes minutes under a low `--max-mbit` | Open. It was measured at 132 s, and no cure was built, since agents would have to thin the rotation (`verify-slow-at-low-limit`) | [verify-at-a-low-limit](verify-at-a-low-limit.md) |
| 6.5 | The page counts untested cables as tested, and acknowledging together swallows a worsening | Open, and no cure was tried (`page-overstates`) | [changed-checks-reviewed](changed-checks-reviewed.md) |
| 6.6 | The page hides whether a fault is confirmed, its plots have no scale, and Verify shows no early progress | Open, and no cure was tried (`page-says-little`) | [changed-checks-reviewed](changed-checks-reviewed.md) |
| A1 | A rollback of an agent's disk doubles reports | Open. One way to `rollback-large-backlog` is fixed, and `rollback-full-spool` has no exact cure | [a-disk-that-keeps-failing](a-disk-that-keeps-failing.md) |
| A2 | A crash on a hung disk loses waiting reports | Fixed for syncs that hang. Open for a frozen file system (`agent-disk`) | [reserve-while-a-sync-hangs](reserve-while-a-sync-hangs.md) |
| A6 | At 4,000 hosts, the default room holds an hour of reports | Measured and documented, but not fixed | [what-collectors-write-to-disk](what-collectors-write-to-disk.md) |
| A7 | `agent.pem` can take a host that never had an agent | Fixed for a caller from a revoked host's address. The rest is open (`shared-credentials`) | [calling-from-a-revoked-address](calling-from-a-revoked-address.md) |
| A8 | A restore admits revoked hosts | Fixed for a `revoke` that comes first, and for long lists. Open until an agent with a copy calls, and if `collector.pem` has changed (`restored-revocations`) | [revocations-are-merged](revocations-are-merged.md) |
| A9 | `path` gives an IPv6 UDP socket an error | Fixed | [path-left-state-on-servers](path-left-state-on-servers.md) |
| A23 | Late NIC counters have real losses given up | Fixed, as 5.1 | [a-second-answer-took-back-the-first](a-second-answer-took-back-the-first.md) |
| A48 | A confirmed finding becomes a list after a failover and a sibling's drain | Open. It showed again in one run of three, and no cure was tried (`only-listed`) | [the-hook-on-real-routers](the-hook-on-real-routers.md) |
| A61 | CI's budgets let scenarios fail | Not reached | |
| A62 | `standing` misses its first fault by chance | Tried. It did not show in 46 runs, and a likely cause has a patch that is not in the product (`test-trains`) | [tests-misjudged-their-trains](tests-misjudged-their-trains.md) |
| A63 | `TestALeaderStaysWhileAllDisksAreSlow` fails by chance | Fixed. The test was wrong | [slow-disks-test-was-uneven](slow-disks-test-was-uneven.md), [changed-checks-reviewed](changed-checks-reviewed.md) |
| A64 | No test runs the drain hook on real routers | Fixed. Three of its steps are expected to fail (`only-listed`) | [the-hook-on-real-routers](the-hook-on-real-routers.md) |
| | Labels cost the leader its lead, and act on a terminal | Fixed | [labels-took-the-lead-away](labels-took-the-lead-away.md) |
| | A queued test keeps its old topology | Fixed | [an-old-test-replaced-a-newer](an-old-test-replaced-a-newer.md) |
| | A paused fleet refuses a first agent, and blames a firewall | The refusal is right, going by the code. Its text now names the pause, which no test checks | |
| | An answer without terms ends an earlier hold | Fixed | [an-answer-without-terms-ended-a-hold](an-answer-without-terms-ended-a-hold.md) |
| | `probe` calls the fabric's losses a host's drops | Fixed. They are now unaccounted for while the receiver is held up | [probe-called-a-wait-a-drop](probe-called-a-wait-a-drop.md) |
| | Collectors write many times what they save | Partly fixed, from 37.8 to 32 MB/s. The rest needs a new format or more latency | [what-collectors-write-to-disk](what-collectors-write-to-disk.md) |
| | The leader changed once with no event to cause it | The cause is unknown. Such a change is now logged | [a-leader-that-went-at-36-s](a-leader-that-went-at-36-s.md) |

## Since version 0.6.0

| file | subject |
|---|---|
| [an-old-ethernet-address-that-is-kept](an-old-ethernet-address-that-is-kept.md) | A switch that keeps a host's old Ethernet address |
| [backing-off](backing-off.md) | Agents back off from overloaded collectors |
| [balancing-the-books](balancing-the-books.md) | Harm that belonged to no finding, or to the wrong one |
| [confirming-a-place](confirming-a-place.md) | Confirming a place |
| [counted-rates](counted-rates.md) | Rates are counted second by second, and growth pages again |
| [doubtful-loss](doubtful-loss.md) | Doubtful loss, a third kind of evidence |
| [each-switch-by-itself](each-switch-by-itself.md) | What one switch's replies show |
| [follow-ups-beside-standing-faults](follow-ups-beside-standing-faults.md) | A new fault got no follow-ups beside standing ones |
| [hook-counted-lossy-siblings](hook-counted-lossy-siblings.md) | The drain hook moved traffic onto worse links |
| [lab-forwarder-cost](lab-forwarder-cost.md) | What the forwarders could still save |
| [lab-in-parts](lab-in-parts.md) | One lab on several machines |
| [lldp-of-switches](lldp-of-switches.md) | LLDP from EOS, NX-OS and Junos |
| [measured-at-another-time](measured-at-another-time.md) | Places that rested on what was measured at another time |
| [old-flips-moved-to-a-healthy-link](old-flips-moved-to-a-healthy-link.md) | A minute after a fault, some of its flips moved to a healthy link |
| [one-answer-for-a-drain](one-answer-for-a-drain.md) | One answer for a drain, and what comes first |
| [one-locator](one-locator.md) | One locator |
| [one-played-agent](one-played-agent.md) | One agent for simulations and for load |
| [parts-on-real-machines](parts-on-real-machines.md) | The lab in parts, on real machines |
| [proof-for-every-first-agent](proof-for-every-first-agent.md) | Proof of an address for every first agent |
| [refused-and-slow-reports](refused-and-slow-reports.md) | Reports that are refused, and links that are too slow |
| [replaying-the-leader](replaying-the-leader.md) | Replaying the leader's inputs |
| [review-from-findings](review-from-findings.md) | A review from findings |
| [revocations-outlive-a-restore](revocations-outlive-a-restore.md) | Revocations outlive a restore |
| [rotation-by-present-revocations](rotation-by-present-revocations.md) | A key rotation goes by the revocations in force |
| [separate-random-streams](separate-random-streams.md) | Separate random streams in the virtual lab |
| [switches-out-of-answers](switches-out-of-answers.md) | A switch that is out of answers seemed to get no traffic |
| [timeline-lost-a-second-pause](timeline-lost-a-second-pause.md) | The timeline lost a pause of all collectors |
| [tracing-a-real-connection](tracing-a-real-connection.md) | Tracing a real connection |
| [why-the-mapped-locator-went](why-the-mapped-locator-went.md) | Why the mapped locator went |
| [every-dark-rack-pages](every-dark-rack-pages.md) | A rack without power could go without a page |
| [verify-sweep](verify-sweep.md) | `verify` sweeps many five-tuples |
| [verify-full-size](verify-full-size.md) | `verify` passed a link that lost full-size packets |
| [a-census-for-the-cold-start](a-census-for-the-cold-start.md) | A census for the cold start |
| [a-ledger-of-settled-faults](a-ledger-of-settled-faults.md) | A ledger for the faults that go on |
| [a-player-for-large-fleets](a-player-for-large-fleets.md) | A player for large fleets |
| [a-second-opinion-on-a-dead-link](a-second-opinion-on-a-dead-link.md) | A second opinion on a dead link |
| [a-thousand-agents-in-parts](a-thousand-agents-in-parts.md) | 1,000 and 4,000 real agents on several machines |
| [a-thousand-on-one-machine](a-thousand-on-one-machine.md) | 1,000 agents on one machine |
| [agent-cost-in-a-fleet](agent-cost-in-a-fleet.md) | What an agent can still save in a fleet |
| [blackouts-that-recur](blackouts-that-recur.md) | Blackouts that recur seconds apart |
| [compact-reports](compact-reports.md) | Compact reports, and a faster codec |
| [deciding-only-what-is-new](deciding-only-what-is-new.md) | Deciding only what is new |
| [discovery](discovery.md) | Finding the cabling by traces |
| [faint-loss-by-the-day](faint-loss-by-the-day.md) | Each link's faint loss, by the day |
| [hidden-by-a-heavier-fault](hidden-by-a-heavier-fault.md) | `between` was clean after a finding that ended early |
| [lab-express](lab-express.md) | Leaving unharmed trains to the kernel |
| [one-cause-or-several](one-cause-or-several.md) | Three ways to a healthy link, and what now stops each |
| [one-stream](one-stream.md) | One stream for each agent |
| [orders-as-changes](orders-as-changes.md) | Orders as changes |
| [queues-that-every-loss-meets](queues-that-every-loss-meets.md) | Queues that every loss meets |
| [the-same-answers-sooner](the-same-answers-sooner.md) | The same answers, sooner |
| [traces-overrule-the-file](traces-overrule-the-file.md) | Traces overrule the topology file |
| [verify-in-batches](verify-in-batches.md) | Testing a switch in batches |
| [what-a-large-fleet-costs-the-leader](what-a-large-fleet-costs-the-leader.md) | What a large fleet costs the leader |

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
