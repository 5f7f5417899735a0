# A cable with a small MTU pages again and again (open)

**Found** by CI, in `TestPacketSizes` on BGP routers. One cable dropped full-size packets both ways. It gave eight findings with changing shortlists, each of which paged, and two more after the repair, which the next step took for false blames.

**It is new since 0.3.0.** The step by itself, on two cores each:

| version | runs | with over two pages |
|---|---|---|
| 0.3.0 | 13 | 0 |
| Two commits along the way | 16 | 1 |
| This one | 13 | 3 |

With so few runs that points at no commit, and only suggests a difference.

**Cause, in part.** Both directions are named. A later verdict on about 2 s of hits is then at the cable, with a switch as its rival. A cable is split into its directions only if it has no rival, so that verdict opens a finding of its own.
A guess at why the verdicts are now so short: [a named fault's hits are no longer all weighed again](standing-faults-fill-the-leader.md).

**Not fixed, and not tried.** The likeliest cure is in `finding/split.go`: a verdict that may be at a cable whose two directions are named, and still losing, is more of those.
That would not explain CI's run, in which neither was ever named.

**Test.** `TestPacketSizes` is expected to fail so, now and then.
