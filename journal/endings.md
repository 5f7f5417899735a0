# Saying how a fault ended

## Problem
`ending` tells the engineer whether a repair is shown, and `drained` makes the collectors test the link when it returns. Both were guessed from single traces.
- `drained` needed only that a sibling was traced after the last hit and the link was not. Under a low cap most links have no trace in 10 s, so 194 of 485 findings ended so, with no route changed.
- `under_traffic` needed one trace a second after the last hit. A paused agent never reports the last 2 s of its losses, so the traces of just those seconds passed for a repair.

## What decides now
| | evidence |
|---|---|
| `drained` | Surveys that should have crossed the link ten times did not: e⁻¹⁰ by chance |
| `under_traffic` | A trace crossed it 2.5 s or more after the last hit, and both hosts vouch for trains on it then |
| Closing at all | The fleet has sent for 5 s without a break since the last hit |

With real agents at 4 Mbit/s, 0 of 12 findings then ended `drained`. The price is time: a rack of two hosts gave 9 expected surveys by the time its finding closed.
I did not lower the bar to fit that. The finding closes without an ending, and gets it when the link's weight falls to 0.

Closing during a pause with an empty `ending` would have been less code. But the alert would resolve and page again on `resume`, for a fault that never stopped.
For a single host or rack that stops, the finding does close, since a host may never come back.

## A delay that lasts
A train is late only beside quicker ones between the same two hosts, so 300 ms on a host's own link was seen for 0.9 s. A longer memory of the quickest train was not built:
clocks may drift by 500 ppm, which forgives 300 ms in ten minutes, and a paused virtual machine would look slow to every peer. Round trips need no second clock, and heartbeats carry them already.
At first they only kept the host's finding open, against the fleet's median. In the lab the first second gave a shortlist instead, which left nothing to keep.
They now open it, against the host's rack-mates, so a slow switch blames none of its hosts.

## Two stuck bits on one path
A hit is a train, and a train that crossed both ports carried both bits to whichever finding won it. Moving single flips between findings would have broken the rule that a hit has one owner, on which failover rests.
So a train is split on arrival, and the bits are dealt out over the search's four classes, the commonest first.
Classes used to be the bit's place modulo 4. Weighing bits only when hits were shared out mended the lists, but where two bits shared a class the faint port stayed a shortlist in 3 of 6 seeds.
One shared class for all the rare bits made unrelated single flips convict a switch. Trains with over three places stay whole, or a port that flips at random would count each train many times.
Two flips in one probe look like a pair that keeps the checksum, so they stayed together, and 1 flip in 206 went to the wrong port. They are now parted if either bit often comes alone.
