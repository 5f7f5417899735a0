# Flips that went unreported, once

**Found by** runs of `flips/every-packet` on 0.5.0. One of 18 lacked 128 of 332,226 flips, with no drop by the lab and no host finding. Its logs are gone. **The cause is not known.**

| lead | result |
|---|---|
| A ring that grows loses what it holds | True, and [fixed](a-growing-ring-lost-arrivals.md). But this scenario's hosts get 37,000 probes a second, so their rings never grow |
| A ring that overflows during a test gives no finding | True. It now gives `overload` if, by the share of flips in that tick, a flip was likely among the drops: `TestAnOverflowInATestIsReportedOnlyIfItCostsFlips`. Those flips are still lost |
| The lab stalled for its truth log's disk, and then sent a burst | The lab no longer waits for that disk |
| The locator lets go of flips | A port that flips every packet was simulated on each tier, at six start times. Every count was exact |

128 is one full train, which suggests one lost hit more than an overflow. Reading the ledger and the merging of hits found no way to lose one.

On three cores, seven runs before these two fixes and five after them had every flip. That is too few to show a change.
