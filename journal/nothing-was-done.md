# 503 for what was done, and 403 from a frozen node

**Found** by independent tests of the collectors and of their clients. Under changes of leader, 3 of 40 pauses and 4 of 47 reports that got 503 had been saved. A node that was cut off went on refusing a host with 403 after the lift.

**Causes.** `pause` asked the majority again to build its answer, after the commit. An upload's every failure became 503, since agents repeat them anyway. And uploads were refused by the node's own copy, however old.

**Fix.** A pause answers from what it saved. An upload gets 500 if any try may have reached the log. A node that would refuse an upload first asks the leader how far the log reaches, catches up, and checks again; if it cannot, it gives 503.
Such questions are batched, so a fleet of revoked agents costs the leader 20 a second for each node.

Agents take 500 as a reason to ask another node. Older ones take it as final, so the reply closes the connection, which makes them pick anew.
502 would have suited them better, but programs that follow the documentation know only 500 as "may or may not".

**Tests.** `TestANodeThatIsCutOffRefusesNobodyByItsOldState`, `TestAnUploadMovesOnFromANodeThatLostItsLeader`. Two tests had wanted 503 for reports that may be in the log, and now want 500.
Afterwards none of 307 pauses and 35 reports that got 503 had been saved, in 110 changes of leader.

**Cost.** A refused upload takes up to 50 ms and a round trip longer. A leader that has just lost its majority gives 500 for what it had already logged, and 503 from then on.
