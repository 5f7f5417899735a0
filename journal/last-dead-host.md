# The last dead host stayed under another's alert

**Found** by an independent test of the clients. Two hosts crashed 10 s apart and shared an alert. The first came back after 150 s. The alert went on naming it, and acknowledging the other's finding did not quiet it.

**Cause.** A member that was still open after two minutes, while the first was too, was marked as staying for good.

**Fix.** There is no mark. A member's two minutes run only once the first has ended, also in a group of those that have already left one. Leaving at once would give a second alert whenever a fleet returns a few seconds apart.

**Not kept.** Letting the members' acknowledgements quiet an alert whose own finding has closed: the receivers' events take the note and author from that finding. The gap is now two minutes at most.

**Test.** `TestHostsThatReturnLateLeaveTheLastItsOwnAlert`. **Cost:** hosts that return one by one, over two minutes apart, can each give an alert.
