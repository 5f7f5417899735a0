# One answer for a drain, and what comes first

**Problem.** An operator who tried the page was told the port in seconds, and then had to work out alone whether it could be drained.
Only the drain hook had a rule, in Python, and it downloaded the whole fabric and every open finding twice a second while it waited.
With nine faults open, the worst was seventh on the page.

## Where the rule lives

| Option | Why not |
|---|---|
| Copy the rule into Go, and leave the hook as it is | Two rules drift. The hook's had been fixed three times already |
| Save the answer in the finding | It depends on other findings and on routes, so it is stale as soon as either changes, and every sibling's change would rewrite the finding |
| **Work it out on the leader when asked** | Chosen. `impact`, a finding, an alert and the hook all call `impact.Fabric` |

The hook needs two things that a person does not, and they became parameters: `without`, for the cables that it has drained but routes have
not left yet, and `within`, so that it counts only traces since its event. `--check-drain` uses `within` in the same way. The cheaper
rule, which counts the last minute's traces, calls a drain safe beside a cable that died 3 s ago (hook-goes-by-now.md).

Alerts read every changed finding, so reading all open findings for each would cost the leader in proportion to what it knows already.
`impact.Suspects` follows the store by revision instead.

During a pause of the fleet no link is watched. The hook took that for "no healthy links". The answer is now `unknown`, which drains nothing either, and is true.

## Shares

Adding up `Topology.Stages` for every pair is 16 million walks at 4,000 hosts, and knows nothing of drained links. One search by breadth for each
destination rack gives every switch's chance of crossing the place, so the cost is racks times links: 13 ms at 3,990 hosts and 0.54 s at 39,900
(`BenchmarkShares`, one core of an EPYC). The sum over pairs stayed as the test's reference, for every link of two fabrics.

## What first

The order is: not taken, critical, open, harm. Ranking by the number of hosts that a link carries was considered and left out, because under ECMP a
spine's port carries a thin share of many hosts and a rack's port a thick share of few, and the packets lost are about the same.
The weight of 100 for corruption is a judgement, and was not measured.

Rows used to keep their numbers, oldest first. They now move, so the dialog that acknowledges several holds the ids that it opened with.
199 acknowledgements made side by side share commits, and took 33 ms on three collectors.

## An open failure

Commit 34a72525 added a step on FRR routers, in which the shipped hook refuses to drain a link beside a dead cable. It timed out in one of two runs: after a failover, a `verify` and a sibling's drain, the confirmed finding had become a list of three links.
That was not traced, and b17e376a took the step out. It is back: see the-hook-on-real-routers.md.
