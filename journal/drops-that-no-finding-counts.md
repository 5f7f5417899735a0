# A finding counted only 76 to 85% of the drops

**Found by** three scripts about hosts, which print the counter of their dropping rule beside the finding's `harmed`. It looked as if containers and bursts of routes still cost evidence.

It is no bug. The gap was as wide with no trouble on the host, and `harmed` equalled the sum of the agents' `lost`. So the rule was made to hand its victims to a reader, for three faults of 0.05%:

| of 390 drops | |
|---|---|
| Routine probes | 327 |
| Probes of the leader's test, which `harmed` is documented to leave out | 59 |
| Messages | 2 |
| Not seen by the reader | 2 |

The finding had 329.

**Wrong turns.** Three readings of the probes' kind gave noise, since the header is whitened with its check.
