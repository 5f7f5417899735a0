# When a fault began, and whose its hits are

With tests, `first_loss` was over 50 ms off in 236 of 3,000 random runs, and in most runs of `main-job` with its 64 floor faults. A finding took the time of its first hit, or of a test's loss as the leader had guessed it.

The floor is set by what a host can know. On a path with one fault, the first loss is exact. Where a second fault crosses the same trains, only the change in the rate shows it, to within a few gaps between hits.

## What was wrong

Each failure was printed with the truth's first five losses beside the hits around the stated time. In 150 runs that had failed once, 138 faults were wrong again:

| cause | sign |
|---|---|
| The finding had a few hits of a fainter or earlier fault | 50 to 100 ms early for dense faults, up to 8 s for others |
| Its first hits had gone to another finding, or to none | Late |
| A test lost the first probe, and the leader that knew it died | All three cases in `main-job` that had been right before the failover |
| The leader timed a test's loss from when it gave the order | Up to 43 ms early, which uses up the allowance |
| A test's last train was never judged, and a fault that begins during a round often shows there first | Late |
| The end of an unanswered visit was guessed from its count of trains. Visits skip ticks | Up to 80 ms either way |
| The scorer dated a switch from an earlier fault on one of its ports | Seconds "off" with the time right |

## Options

| option | result |
|---|---|
| The first hit, or a test's loss as the leader saw it | 138 wrong in those 150 runs; `main-job` passed 1 of 3 |
| Keep the leader's list of test losses in the checkpoint | Not built. A round under way when the leader dies is lost all the same, which by estimate fails one `main-job` in ten |
| **Receivers time a test's first three short trains and report them; the start is the change point of all loss across the place** | 52 wrong in the same runs. Timings moved, so some of that is luck |
| With the last train judged, a last word on weak evidence, and leading blips left out | None wrong in 80 other runs; `main-job` 12 of 12 |
| Of two likely first losses within 250 ms that surely crossed the place (in a near tie: within 500 ms, or the finding's own; 500 ms without a near tie put main-job 755 ms early), the earlier | Mended all four fixed scenarios that had failed in one variant of five, beside another floor fault. Beside a storm the time can now be up to 250 ms early |
| A few hits of a fault that had ended, just as another begins on its path, count as that other's | `main-job` from 11 of 12 to 12 of 12 |

The change point is a cumulative sum. Each loss that may have crossed the place adds the log of how much likelier the fault makes it, given the other findings' faults. Time takes away the fault's pace.
Who owns a hit does not matter, so the time is right even where the counts are not. The scan stops at the first spell that stands out, so it costs about a second of hits.

## Wrong guesses

- That most errors were tests' losses. In random runs most were another fault's hits. Only `main-job` was all tests.
- That the plain change point would do. Four dead uplinks that share untraced hits each explain a quarter, so the sum hardly rose and all four began a second late. Dense faults that begin together are now timed together.
- That a test's loss is evidence like a hit. The pace does not count a test's traffic, so three losses to a neighbour's fault pulled the start forward by a second. They count only at odds of 10.
- That the finding's rate holds for its first spell. A port that gets worse has the later rate, and its faint first fault was skipped. Four hits that nothing else explains now keep it, unless they all share some other link.

## Faults in series

A finding that stood kept every hit that crossed its link, for as long as any came. So the next fault on its path went unreported, and a link that a test had named lost all its hits to a neighbour that also stood.
A pool of runs with two faults on adjacent links, 2 to 8 s apart, left 8 of 416 faults unreported, nearly all in pods of one rack, where one link carries all of the other's traffic.

| change | gain |
|---|---|
| A tested link keeps the hits that surely crossed it, and the checkpoint says that it was tested | `mixed/two-floor-faults-one-pod` placed both faults in 2 of 3 variants tried, from 0 of 6 |
| A named link accounts for no verdict whose traces keep going round it | All 6 |
| A finding holds only the hits of the spell for which it was shown; what is left of a verdict after that is weighed by itself | Of the 8, one is placed and one listed. Three random runs in which an ended switch or link had hidden later heavy faults now report them |
| A step in the search that tries a known link's last spell at other sites | It found the right link while the hits were warnings, and lost it once the first spell had left the window. It left most of them as they were, and was taken out, uncommitted |
| A switch that has failed is not revived by a doubtful verdict at under a tenth of its rate | One random run in which it went on to cover five later faults |

## Failovers

80 runs with one to three leaders killed, paused or cut off around each of two faults missed none. A leader under 15 s old used to set the mark for the next replay back to where its own had begun,
so a row of brief leaders each read 25,000 reports more than they needed. It now leaves the mark where it found it.

The history lab found one more case, in 2 of 3 runs with five nodes. A new leader began to read in the middle of a day's backlog, weighed one merged hit without the other hosts' tallies, and listed 67 links.
Then two did the same. One merged hit now opens nothing, and fewer than eight open no list.

What is left: a floor fault beside a heavy one, whose first hits get no trace, is timed late (`collectors/power-loss`, 1 variant of 12). Nothing that the leader has tells those hits from the heavy fault's.
