# A returning Alertmanager paged for a flapping fault

**Found** by an independent test of alerts, on real processes. One member was down while a link flapped. On its return the pager got a third page where two were due.

**Cause.** Each member's ledger chose the label `recurrence` from the returns that it had acted on. The one that was away had resolved at another time, and so chose a later return.

**Fix.** A member that lacks an alert takes the `recurrence` under which another holds it. Both must have read the same return and the same acknowledgement, so that a due page is not mistaken for an old one.

**Test.** `TestAMemberThatWasAwayLabelsAFlappingFaultAsTheOtherDoes`.
