# Floor faults on both uplinks of a switch were only listed

**Found by** an independent test of floor faults alone, on real agents: 2 of its 3 misses in 840. In virtual time the case failed in 6 of 10 timings.

**Cause.** The search found both links, each with a score over 60. It gave each the rival "all uplinks of this switch", which explains the same hits for about the same penalty. No evidence can ever part the two, since they say the same thing.
When the group was the verdict, it was split into its links. When it was the rival, nothing did that.

**Fix.** A group is no rival to a member if each link of it that is in use has a faint verdict that stands by itself, and traces are believed. Heavier faults are left out, since routes move off them and their traces then show a sibling.

**Test.** `TestEachLinkOfAGroupIsNamedIfEachHasAVerdict`. The case passed in 5 of 5 timings, against 2 of 4 before. The leader's tests still take the two for the group, so the search names them, after about 3 s.

**Not done.** The same report has `main-job` missing 8 of 192 faults with the leader killed, where 0.2.0 missed 1. That was not run again, and is not explained.
