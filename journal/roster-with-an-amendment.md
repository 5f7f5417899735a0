# Replacing a host froze every agent's orders

**Found** by an independent test of the operator's tools, following the deploy guide with no fault at all. After the load, no agent probed the new host, `pause` stopped nobody, and `rotate-key` never ended. Adding a rack did it too. It was in 0.2.0 already.

**Cause.** The load changed both the roster and the list of hosts to skip. The leader answered with the new roster, and with an amendment to the old assignment, which is cheaper than a new one.
The two did not fit, so the agent kept its old orders and went on reporting them, and got the same amendment for ever. The tests' played agents take any orders, fitting or not.

**Fix.** An agent whose roster is out of date gets a whole assignment with it. While the budget for orders does not allow that, it gets amendments without the roster, and none that would have it probe a host again that may be gone.
The fix is in the leader, so it serves old agents too.

**Test.** `TestANewRosterComesWithAnAssignmentThatFitsIt`.
