# Weighing a storm on a sample

## The problem

A dead switch gives tens of thousands of hits a second, and the search visits each many times. A floor fault beside it has twenty, and needs them all.

## What was tried

| | result |
|---|---|
| A few hits for each pair of hosts | Busy and quiet pairs counted alike, so the sample no longer matched the exposure, and favoured a sibling |
| The same chance for every hit | Unbiased, but it thins the weak fault with the storm |
| Sparing hits that no finding owns | The storm's own strays were spared, and looked like a second fault |
| **The same chance within a class; faint hits spared, and the rest weighted** | Kept |

Whole trains are thinned further, to about two for each outage of a pair. A black hole takes all of a pair's trains or none, so more of them add no independent evidence.

Follow-ups lose on a path that is already known. A chain's first five hits count, since the rest made a heavy fault's one path outweigh all others.

## The baseline hid total losses

The baseline was learnt from hits that were 5 s old and in no finding. A total loss is reported later than that, so a dead ToR's hits became the baseline. In the sample they were 0.5% of the
switch's trains, against a baseline of up to 5%, and no fault gained anything. I first suspected the tallies, and found it only by fitting the true site by hand.

The baseline is now capped in probes and not in trains, and is scaled as the sample is (cd534c9). On 464 recordings, faults left `unlocated` fell from 10 to 2.

## Waiting for all of a total loss

Its reports come in over seconds, one rack before another, and the first racks looked like the only victims of a black hole. Whole trains are weighed only once their second has filled.
That costs time: a dead link takes about 7.6 s to name at 4,000 hosts.
