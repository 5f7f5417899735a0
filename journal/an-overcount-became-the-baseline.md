# A standing fault's hits became the baseline, and hid its rack-mates' faults

An independent test of the collectors found that 2 of 18 faults in a late backlog got no finding, although their reports were kept. Both were in the rack of a heavy fault that had just ended.

## Cause
The test's played agents report that fault in bursts of 150 hits, far more than the trains that their tallies put on its link. The search drops a verdict that harms over four times its site's traffic, so for some seconds no finding took those hits.
They then counted as the baseline, and the links into the rack were learnt to be the lossiest. In one run the rack-mates' faults scored 36 and 38, and others about 95. A finding needs 25.
Real agents can leave such a verdict too, wherever a link's traffic is counted far too low.

## Fix
The faint hits that surely crossed the link of such a verdict stay out of the baseline. In one run after that, the faults of that rack and the next all scored about 150.

## Test
`TestMoreHitsThanALinkHadTrainsAreNotTheBaselines`. A copy of the script with more room for reports passed both of its runs before the fix and its one run after it, all on busy cores. So the scores show the cure, and no run went from a miss to a finding.

## Wrong guesses
Retention was blamed first. The guess of an inflated baseline was right.
