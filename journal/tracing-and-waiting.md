# What to trace, and how long to wait

Simulated at 4,000 hosts on a clean fabric: 2,000 faults of 0.03% lasting 2 s for each row, at 48eda30. Each variant
changed one line of the tracer or the ledger, and none was kept.

## Tracing

| hits traced | named | shortlisted | p99 to finding |
|---|---|---|---|
| **all that the budget allows** | 100% | 0 | 3.34 s |
| one in four | 99.0% | 17 | 6.51 s |
| none | 52.4% | 894 | never |

Without traces, the pairs of hosts that were hit name host links, which are half the ports, and otherwise only an ECMP group.

Not tracing background losses was the hope for saving replies. But a hit does not say whether it is background, and by the time
that a port stands out, a 2 s fault is over and its routes may have moved. Sampling is the only way to trace less, and it
costs the p99. So every partial loss is traced until the budget runs out, and an untraced hit still counts for what it shows.

That budget is the limit at a background of 1e-4 on 4,000 hosts. Most hits then go untraced, a link between switches seems
to lose less than the background, and 48% of 900 faults were named: about the share of host links. Scaling each link's
expected hits by the fleet's traced share was tried, and dropped without a commit. It named 52% of 200 faults and blamed 46 healthy
links, probably because the share differs from link to link. A baseline for each link is the next thing to try.

A standing path map was not built; arithmetic rules it out. A minute of the rotation sends 142 million
trains, nearly all on different five-tuples, and the hash is unknown, so each needs its own trace. 64 spines at 500 replies a second answer 2 million a minute. A map
would work only if the rotation kept to a few tuples for each pair, which gives up covering every path.

## Waiting for late probes

| the receiver waits | median | p99 |
|---|---|---|
| **2.1 s** | 2.72 s | 3.34 s |
| 0.2 s | 0.82 s | 1.44 s |

The wait is most of the time to a finding. It stays, because delay of up to 2 s must never be called loss: with a short
wait, a deep queue would open a loss finding that is withdrawn later, and by then somebody has been paged. The goal of 5 s is met with it.
Tracing does not wait, so the path is fresh either way.
