# Two ways to an unreported fault (open)

**Found** by a developer, in 48 virtual runs of seed 7718203. They had no wrong place, and these were their only unreported faults. Both belong to the known issue `unreported`.

| run | how it showed | cause | why it stays |
|---|---|---|---|
| 25 | A floor fault was listed with its twin of the time, while a rack was stopped. 7 s later that twin had a fault of its own. Its finding took the earlier hits, and the list was withdrawn | The search gives both spells to the named link | From the reports, that is a fault that returned, which must have one finding |
| 34 | A host's link dropped everything for 20 ms four times, beside 5% loss on the next port | Its verdict had a score of 29 in two weighings, went on trial, and did not stand again. Why was not found | No fix was tried |

`TestAFloorFaultInSeriesWithAHeavierOneIsReported` has no tests of links. With them, in the virtual lab, its faint fault was named in 7 of 8 timings. Its untraced hits look like the heavier fault's, so they start no test.
