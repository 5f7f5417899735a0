# An election forgot how far the analysis was behind

## How it showed
It was found by reading, and an earlier entry left it open: leaders that each last under a minute never paged `DropsightBlind`.

## Cause
The lag and the time spent late were only in the leader's memory. A new leader also skipped reports that the last had read but not weighed, if they were over 90 s older than the newest.

## Fix
While the analysis is over 5 s behind, a note says from when on evidence is undecided. A new leader starts with that lag, and reads those reports again. The time spent late is saved in each receiver's ledger.

## Tests
`TestBriefLeadersThatAreAllBlindPage`, `TestANewLeaderIsAsFarBehindAsTheLast` and `TestANewLeaderRereadsWhatTheLastHadReadAndNotWeighed`. No failover of real, overloaded collectors was run.

## Cost
While it is behind, the leader saves at most one note a second, and each ledger every 2 s until the alert fires.
A 0.5.0 leader does not clear the note. If one leads between two newer ones, `between` may list its whole term as `analysis_behind`.
