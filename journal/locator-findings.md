# Which finding gets a hit

## The problem

Recorded runs named the right link with a wrong `first_loss` (71 to 5,271 ms off), withdrew one of two dead siblings, and
changed their answers after a failover. Every hit went to the verdict with the highest rate for its class.

## What was kept

| change | shown by |
|---|---|
| A contested hit is weighed by the binomial chance of just that many lost probes. 2 lost of 32 has a chance of 0.19 at 10% loss and 4e-5 at 0.03%, yet both are class Few. | weak-beside-heavy: 179 ms off, now passes |
| A fault's chance falls outside the time of its sure hits (10 times likelier than any rival). Beside a standing fault it begins at its first sure hit. | agent-partitions 364 ms, power-loss 76 to 108 ms, beside-a-lossy-switch 96 ms: now pass |
| Claims within a factor of 3 share hits by lot. A finding whose verdict stands is never swept into another. | siblings: 4 and 5 of 6 placed, now 6 |
| A link that lost more whole trains than it carried is split over the ECMP siblings that traces have stopped crossing. | isolated-racks: 4 of 8, now 8, first named at 7.6 s |
| Harm never joins a finding whose trains lose over 4 times fewer probes. | a 30% fault hid in a 0.03% finding |
| A link's cable is no rival once 50 trains are confirmed the other way. | one-way dead link: named after 10.5 to over 13 s, now within 6 s |
| A mute switch is learnt from surveys only. Replayed traces are all of harmed trains, so a new leader took healthy siblings for mute. | power-loss: a false 4-link shortlist |
| A restored finding's update timer starts at its last hit. It waited 60 s, and the next leader took its uncounted hits for a baseline of 8e-2. | power-loss: named findings withdrawn |

On 136 recordings, nearly all picked because they had failed: 59 pass, 91.5% of due faults are placed, 12 have a false blame.
After the first change alone, on 130 of them: 22, 83.6% and 30. The inference changed meanwhile, so the gain is not all from this.

## What failed

- Splitting over any side of a switch would have named links to other racks, whose traffic is not the same. Only upward and from-above sides are ECMP groups.
- With both links into an agg dead, its four healthy uplinks were named on 3 of 4 seeds: nothing crosses them either. Both sides are now listed unless a trace crossed the lower one.
- The test for even loss was one-sided the wrong way, so bursts passed it, and a storm of whole trains took a faint fault's hits.
- Letting a new leader reclaim hits whose hosts had left the topology crashed it. They are now only marked as counted.
- Giving one direction of a cable's outage to the cable's finding did not fix the run that it was for, and was removed.
- Keeping every whole train near a known black hole from lesser faults removed a duplicate finding in one run, and made two others worse. Not kept.
- Wrong guess: that power-loss came from merging findings. The traces were being laid differently after the restart.

## Limits

- Where two dead siblings share untraced trains, which finding has the first is a draw, so `first_loss` can be 60 ms late.
- A fault's first loss is late if its first hits are untraced and a standing fault could have caused them.
- A short outage of a cable that is all of a switch's traffic lists the cable only. The text says that the switch may have gone down instead.
- If all links into an aggregation switch from below are dead, the finding may be a shortlist of both of its sides.
