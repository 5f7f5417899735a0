# A cable with a small MTU paged again and again

**Found** by CI, in `TestPacketSizes` on BGP routers. One cable dropped full-size packets both ways. It gave eight findings with changing shortlists, each of which paged, and two more after the repair.
In other runs neither direction was named within 20 s.

## Cause

Such a fault takes one train in 16, and takes it whole. So the search weighed it as a black hole, although traces and volleys are short and get through it. Replaying the leader's inputs from failed runs showed:

| rule for black holes | effect here |
|---|---|
| Each trace across a link speaks against it, and none against a switch | Either switch of the cable beat its two links, and more so the longer the fault lasted |
| A switch that takes a few trains whole may pick pairs, so counts hardly tell it from several links | It stayed a rival of both |
| A cable is replaced only by the best single site | Two links, each with its own rate, were seldom tried |
| A cable that a link has displaced stays its rival | The two directions shared one list |
| A verdict waits for an inquiry, and the wait begins again with each site | Inquiries ended at once and began again, so verdicts were dropped for seconds |
| A black hole's list may take hits from named links | A late verdict on the switch opened a finding and paged |

**A wrong guess** was [the change for standing faults](standing-faults-fill-the-leader.md). That leaves out faults that take whole trains. No commit was shown to have brought the bug: 0.3.0 passed 13 of 13 runs, against 25 of 29 later.

## Fix

The search marks a verdict as `Long` if nine in ten of its whole trains are long ones, which are an eighth of the rotation. None of those rules then applies.

## Tests

`TestACableWithASmallMTUHasOneFindingEachWay` pages three times without the fix. `TestPacketSizes` is no longer expected to fail.
On BGP routers, with three such cables in turn on two cores, 4 of 9 cables failed the step before, and none of 12 with all but the last rule mended. The recorded inputs of the 9 give two findings for each cable.

**Cost.** Eight fresh random scenarios that have such a fault among many others were run. Three passed, and the other five also fail without the change. They placed 16 of their 24 faults, against 17.
In seed 90417, run 37, a floor fault beside four other faults went unreported, where it had been named with a wrong five-tuple; why was not found. A fault that takes only some short lengths is weighed as before.
