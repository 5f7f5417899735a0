# A link that only seems to pick pairs

`one-witness-cut-off` ended with a list of two links where a name was due. It was no regression: 0.4.0 fails the same
variants (0, 4 and 5 of the first six).

Two of the senders cannot vouch for their trains, so they have few hits, and the link was best fitted as a fault that
picks pairs. Its lead over the group of both downlinks was 36. With only confirmed trains that fell to 5, since the fit
then loses what picking gained and still pays for it. The plain, even fit of the same link was never compared.

Now a site is a rival in the place of a picking fault only if it also comes near that fault's even fit. If a fault
really picks pairs, its even fit is poor, every rival comes near it, and nothing changes.

| variants 0 to 47 | named | listed | unreported | wrong place |
|---|---|---|---|---|
| Before | 35 | 12 | 1 | 0 |
| After | 37 | 11 | 0 | 0 |

The gain is small: variants 0 and 27. The three other failures that were examined (4, 5 and 10) have another cause.
Only a dozen hits are traced, which does not show that traces follow probes on two tiers, so the search sets them aside.
That guard keeps sprayed links from being blamed, and was left alone.

Not tried: refunding the price of picking in the confirmed comparison. It would also favour faults that really pick.

**Undone.** The failure came from `dropsight-virtual files`, whose timing differs from that of CI's `run`, and CI's passes without the fix. The fix only removes rivals, so it can only turn a list into a name,
and 2 more passes in 48 do not pay for that. While it was in, `TestCableThatDiesOneWayFirst` named a healthy place in 2 of 17 runs, against 0 of 12 for 0.4.0. That is too few to show a cause.
