# A rack without power never paged under BGP, or under a leader that kept stalling

**Found by** an independent test of the on-call tools on FRR routers, and by a review of the locator.

## No route

**How it showed.** A rack and its switch lost power. Two minutes later there were two `silent` warnings and no page.

**Cause.** A trace counted against a rack's switch only if another switch on the right way had answered it. BGP withdraws the rack's prefix, so the sender's own switch has no route, and Linux then drops the probe before it looks at the TTL. No hop answers. A default route had the same effect in two more ways: an answer from a switch off the way voided the trace, and an address that the topology lacks passed for the rack's switch.

**Fix.** A trace says only whether the rack's own switch answered, wherever else it ends. An unlisted address passes for that switch only until the switch has answered another rack from a listed one.

**A trap.** Traces through a tunnel, or past a wrong cable, were skipped whether or not they arrived. Once blank traces count, a paused rack in such a fabric would have paged. So a trace that arrives always counts.

**Not built.** Agents could report the ICMP "unreachable". Many switches send none, and it would not tell the case of a default route.

## A stalling leader

**How it showed.** With a step of 1.2 s every 8 s, ten minutes gave no finding at all.

**Cause.** Each step of over 1 s, and each gap in all heartbeats, began the 10 s wait for silence anew.

**Fix.** That wait remains, since agents need time to find a leader again. But the leader also adds up the time in which heartbeats did arrive. A host that has missed 20 s of that time is silent, whatever stalls lay in between. The sum comes from the heartbeats' own times, so no clock is read.

## Tests and cost

`TestADarkRackPagesWhereverItsTracesEnd`, `TestADarkRackPagesUnderALeaderThatKeepsStalling` and `TestALeadersOwnStallsMakeNoHostSilent`. On FRR routers the page came after 20 s in three runs of three. With all collectors stopped for 1.2 s in every 8, it came after 21 s, and a paused rack beside it did not page.

A stalling leader calls a host silent after 20 s, where a steady one takes 5. A rack whose agents have all died without a goodbye now also pages if no switch at all answers traces to it, or if the topology has the whole rack under the wrong switch.
