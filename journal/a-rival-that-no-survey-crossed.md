# A floor fault beside a heavy sibling was tested eight times and never reported

**Found by** CI, in `ports/weak-beside-heavy`.

## How it showed
A switch had two uplinks. One lost 10%, and the other 0.03% for 2 s. The second got no finding, with 213 probes hit, and its hits moved a later fault's start by 2.9 s.

## Wrong guess
We suspected a change to how agents count visits. But of timings 0 to 11, three failed that file on 0.5.0 and three with the change. It had only moved which ones.

## Cause
The test had odds of e^1129 for loss, and one rival: all that enters the switch from below. That needs a control which comes up to the switch and avoids the suspect.
Of about 50 surveyed five-tuples, each that did so took the heavy sibling, and no test may cross that. Traffic between the pod's own racks would have done, but no survey had drawn any through that switch.
So seven more rounds sent the same witnesses and no control.

## Fix
Where no control is known for such a rival, the round also sends on up to six new five-tuples that may cross it and cannot cross the suspect (`loop/scouts.go`).
One counts if its trace is complete and no switch on it has lately moved five-tuples. No threshold changed.

## What failed
- Scouts that were only traced, and became controls a round later. The heavy fault's traces use up that switch's answers, so the second trace never came, and the controls stayed in doubt.
- We did not take the shorter way, which was to believe the one link when nothing can be measured. That would name a link where a switch fits as well.

## Cost and what is left
Up to 168,000 more probes in such a round, within its cap. A test that ends with rivals still opens no finding by itself, and `first_loss` is still off in some timings of that file.

## Test
`TestARivalThatNoSurveyCanClearIsMeasured`, which fails on 4 of 4 seeds without the fix. Its second case has the rival at fault.
