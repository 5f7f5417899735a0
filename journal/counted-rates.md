# Rates are counted second by second, and growth pages again

## Problem
A steady 0.2% on twin links read 1.6% (1.2 to 2.1%). A link that lost 3% for 47 of its 180 s closed as 0.029%. An acknowledged link could get 50 times worse without a page.

## Causes
A finding showed the rate of one verdict, which covers only a part of its time.

The first guess for the twins was that losses and probes covered different times or sizes. That was wrong: counting both by the second still gave 1.5%.
After 29 s the Meter's load for the link fell from 374 trains a second to 52, also for the past, while the hits went on as before.
That is what a fallen ECMP weight does, and it has nothing to do with twins. [It fell because the spine was out of answers](switches-out-of-answers.md).

## Options
Each batch is 25 virtual runs on 12 hosts, with four faults at once that last 30 s and lose 0.02% to 3%. Half are on twins, and most share paths with another fault.

| Step | Twins, truly 0.2% | Ranges that held, of 100 | Off by a factor of 2 |
|---|---|---|---|
| One verdict's rate | 1.6% | not run | not run |
| Count a finding's own hits against the load, by the second | 1.5% | not run | not run |
| Also bound the rate by what the harmed trains lost besides their first probe (seed 37882422) | 0.199% | 63 | 9 |
| Also share a train's harm among the faults on its path, and widen the ranges (the same runs) | 0.199% | 90 | 7 |
| The same code on fresh runs (seed 91194864) | | 52 of 56 | 3 |

Counting alone follows a change: a rise from 0.03% to 3% read 1.1% after 4 s and 3.0% after 6 s. That finding closes with a mean of 0.82% (truly 0.81%) and a peak of 3.1%.

## Faint faults beside heavy ones
The rates that were still off by a factor of 2 were all too high, and nearly all of faults under 0.06% beside heavier ones. The first guesses were too few rounds of the fit, and parallel links taken as independent. A log of every share showed something else. A spine answers about ten traces a second, so a fault of 0.6% had hardly more traced hits than one of 0.05%. The fit takes traced hits for a fair sample, and gave the faint fault a fifth of the untraced ones.

The trains that can have met only one fault still tell its rate, by how many probes they lost besides the first. Where over a quarter of a finding's harm is disputed and that figure is the lower one, the two are now combined by their precision.

In these batches the four faults begin at 5, 7, 9 and 27 s and end at 50 s, so that a heavy one often joins a faint one that has paged.

| Step | Faults | Ranges that held | Off by a factor of 2 | False pages for growth |
|---|---|---|---|---|
| As above (seed 18556119) | 48 | 44 | 1 | 0 |
| With [the weights mended](switches-out-of-answers.md) (seed 19126137) | 76 | 68 | 7 | 0 |
| The six runs of those with a miss, with the combination | 24 | 24 | 2 | 0 |
| Both changes, on fresh runs (seed 51007258) | 100 | 98 | 1 | 0 |
| With the limit below too, on fresh runs (seed 21041768) | 100 | 98 | 0 | 0 |

The one miss of the fourth row was a fault of 0.022% that read 0.048%. A fault that faint seldom takes two probes of one train, so the second figure says little about it. The last change does not touch that, so about one such rate in 100 or 200 is still to be expected. The two ranges that missed in the last row were of faults of about 1% that read 30% too low.

## A rate eighty times too low
All of the above was virtual. With real agents and kernel routers, a link that went from 0.02% to 1% read 0.013%, and did not page again.
Trains that lost several probes after a wait were left out as a queue's, and on a busy machine all trains wait. What was left had one loss in each train, and the bound from the loss within trains then overruled the count. A port that drops every 200th packet would have read as low.

Scattered losses of under a quarter of a train now count. The bound lowers a rate only as far as an uneven share of the ECMP group, or disputed harm, could explain. The same run then read 0.63% after 5 s and 1.0% after 10 s, and paged once more.

## Paging again
The store decides growth from the saved versions, so that every node and every receiver agrees on one revision. A sender could not have ended the acknowledgement.
That needs store format 8. Growth while a member still runs an older release therefore does not page.
The rate that paged follows a rise for 15 s, since one steep rise is published in two or three steps. It never follows a fall, or a link that swings would page each time.
