# `findings --follow --since` never showed a finding's end

**Found** by an independent test of the commands. A finding was shown as open, and neither its close nor its acknowledgement followed.

**Cause.** An open finding fits any `--since`, and a closed one may not. The client followed findings out of the other filters, but its list of those lacked the times.

**Fix.** It now does so for any filter that the collector applies, without a list.

**Test.** `TestFollowShowsTheEndOfAFindingThatLeavesItsSpan`.
