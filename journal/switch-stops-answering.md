# A switch that stopped answering passed for drained

**Found by** an independent test on Linux routers. A spine got a filter on its ICMP, and forwarded as before. `between` said for ever that no probes crossed its links.

**Cause.** Silence showed a switch only if it had never answered.

**Fix.** Surveys that are silent at its place show its links again once that silence began where its answers ended, and is e⁴ times likelier than what a drain would give.
A drain can give silence too, since the siblings' answers run out. A five-tuple that moves off the switch, or a link to it that loses weight, rules it out until it answers again.

**Test.** `TestASwitchThatStopsAnsweringIsNotTakenForDrained`, `TestADrainedSwitchIsNotTakenForOneThatStoppedAnswering`.

**Cost.** In a group of two it takes about 125 surveys, and that time still passes for a drain. A drained switch whose sibling leaves unanswered as many traces as it took over could pass for watched, if no repeated trace shows a move.
A new leader starts afresh, and takes the switch for one that never answered.

**Wrong turns.** Changing what counts as a mute switch would also place harm by it: a storm at a dead switch's siblings would then clear the dead one. So only `between` uses this.
A fixed share of silent surveys took a drain for it in 5 of 20 runs. With odds it still did in 1, since the drained links' weights had fallen to match the silence.
