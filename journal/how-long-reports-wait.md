# Undecided reports stayed too long, or not long enough

**Found** by a review and by independent tests of the [fix for undecided reports](undecided-reports-were-pruned.md), which spared them for a flat 15 s on one leader's clock.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a new leader every 10 s, 198 MiB were kept against a limit of 8 | Each leader began its 15 s anew, and admission counted only its own term | The times of reading are saved once a second while retention is due. A takeover takes 2 s off their ages | `TestLeadersThatEachLastOnlySecondsStillRemoveReports` |
| A locator over 15 s behind lost reports that it had read but not weighed | The wait ignored the lag | It is at least the lag and 5 s, also for the limit on age | `TestReportsStayForAsLongAsTheLocatorIsBehind`, `TestReportsThatWaitForTheLocatorDoNotAge` |
| Reports with only reminders, surveys or tallies went at once, so a next leader weighed harm without what clears it | Only harm counted as evidence | Any evidence does | `TestWhichUndecidedReportsAFullRoomGivesUp` |
| `state.db` reached 116 MiB against limits of 40 | 15 s of a noisy fleet's reports were more than the room | A quarter beyond the room, fresh reports go after 5 s and the lag. Backlogs keep their 15 | The same |
| A lone fast client got 429 from an idle group | The locator saves its progress only at retention's turns, and 16 MiB came between two | An upload waits for room, until that has been full for 2 s | `TestAnUploadWaitsAMomentForRoomAndNoLonger` |

A first version still gave 81 MiB. We blamed the locator's lag, and made admission stop at 1.5 times the room, or 48 MiB. The next run gave 99.
A trace of the totals showed the cause: findings' reports held seven eighths of the room, and the newest had been allowed a whole room beside them.
Both the shorter wait and admission now count those too: `TestFindingsReportsCountTowardsAdmission`.

**Rejected on paper.** Admitting only one room of undecided reports would also bound the file. But a fleet that sends more than a room in 15 s would then fall ever further behind.
Dating the readings by the timeline would count an outage as time in which they were weighed.

**Cost.** Up to one more small commit a second while retention is due. Where the room holds under 40 s of reports, a finding that takes over 5 s may keep fewer of its first ones.
