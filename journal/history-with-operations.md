# An operator's work in the history check

`lab history` harmed machines and disks, and found no loss in hundreds of faults. The losses that independent tests then found all came from an operator's commands:
[removals](unsafe-removals.md), [a removed node's restart](removed-node-leads.md), [a second restore](restoring-twice.md) and [a moved cable](loads-rewrote-findings.md).
`--operations` adds those to the deck. Without it the draws are as they were.

Changes of members run beside a round's faults, in a goroutine of their own, as a fault may hold them up until it ends. A round has at most one, or two removals could leave a single disk for a third fault to erase.

## What its first runs showed
| Run, on three nodes | Result |
|---|---|
| Seed 71, 60 faults of 11 kinds, before loads kept findings in place | Six findings named the new port. Revisions were [used twice](restoring-twice.md#revisions), which was new |
| Seed 72, 100 faults | Nothing lost or changed, and five troubles missed |

Three of those five had their cable moved within 3 s of their end, before any finding, and so got no port. That is the documented cost of a load, and no operator is so quick; the lab now moves only a cable that a finding has named.
One was the checker's own mistake, which plain restores could show too: a finding in the backup that viewers first saw during the restore counted as unseen until the end.
The last was 30 flips amid three failovers, which ended as a list of ten links.

The check is sensitive to CPU. A new leader reads recent reports for 3 s or more before its first finding, and rounds depose it about as often. On three shared cores, 0.3.0 itself missed 12 troubles in the five-node run that CI passes on ten.
