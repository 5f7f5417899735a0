# Findings closed while their faults went on

## How it showed
An independent test at scale played 300 hosts with 40 standing faults of 0.3%. Of their 40 findings, 38 were closed while the faults went on.

## Cause
One weighing took about half a minute, and covered 6 s of hits. The state of a finding was then judged by the present, so its last hit seemed long past.
An open finding must be watched before it closes, but one that has never been published need not be. So the findings were closed from their first version on.
The baseline was measured by the present too, and took the hits that no finding had yet for background.

## Fix
`weighedAsOf` is the present, unless hits have waited longer than a pool rests. Quiet and the baseline go by it. A locator that keeps up sees no difference.

## Test
`TestALongWeighingClosesNoFindingOfAFaultThatGoesOn` stalls a weighing for 25 s, at five moments around the first verdict. It fails without the fix, and also checks that the finding closes once the fault has ended.
Thirty virtual runs of seed 245188, before and after, named no wrong place, and placed 116 of 121 and 115 of 120 faults. Four and one were unreported. `first_loss` was within 50 ms for 51 and 47 of 59.
The second build had other fixes too, and lacked the collector's part of the bound on the backlog.

## A wrong guess
The first attempt kept only open findings from closing. Its test passed without it, which was the first sign. In a run with a real collector, all 140 saved versions of 42 findings were then closed, and none had ever been open.
That run has not been repeated with the final fix.
