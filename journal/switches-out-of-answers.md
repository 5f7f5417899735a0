# A switch that is out of answers seemed to get no traffic

## Problem
A steady 0.2% on twin links read 1.6%, and 2.4% in another draw. [Counting by the second](counted-rates.md) hid that for the published rate, but grading still used a load that was twelve times too low.

## Cause
A log of every change of a weight, and of each survey at the faulty link's switch, showed it. Before the fault, about half of the surveys there took each of two spines. In the 50 s after it began, none of about 70 took the faulty one, although traces of harmed trains crossed that link several times a second.

Those traces use up the spine's answers. Most surveys ask one hop. If that is the spine, only its answer shows which agg the survey came from, so a survey without an answer was counted for no group at all. The group then saw only the surveys that took the other spine, and gave that link a weight of 24.
The allowance for switches that limit their answers did not apply, since it needs the near switch to be known. Twins have nothing to do with it, except that the links to spines are twins in a fabric of two pods.

In 12 virtual runs with four lasting faults each (seed 18556119), weights moved in three although every group was even. Three of the four ranges that missed the true rate were in those runs.

## Options
| | |
|---|---|
| Count an unanswered survey as one that perhaps took every spine | Not built. With 256 spines, a silence in 1 survey of 100 would outweigh each link's true share |
| Count it by the chance that it passed each agg | Not built. With four aggs, the link would still get a quarter of its weight |
| Hold the weights around every open finding | Not built. Holding also stops a drain from being noticed, and a standing fault would hold them for good |
| Leave out a group's surveys while one of its next switches is busy with other traces and surveys go unanswered there | Built |

Nothing changes without a fault, where switches answer everything, or for a group that every survey has to pass. A drained link is still noticed, since that goes by missed surveys and not by the weight.

## Cost
While a switch is out of answers, uneven weights in the groups before it are not learnt, and those that were learnt fade to even within minutes.

## Test
`TestASpineThatSpendsItsAnswersOnHarmedTrainsKeepsItsShare`. Without the change the link's weight is 0.21 after 20 s of the fault.
