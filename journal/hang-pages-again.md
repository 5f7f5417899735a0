# A standing fault pages again after the collectors hang (open)

**Found by** an independent tester. A port lost 1% throughout at `--max-mbit 6`, and all collectors were stopped for 30 to 60 s soon after its page.
On waking it got a second critical finding and page in 6 of 14 runs, five of them with a shortlist at the hang. Five runs without a hang paged once.

**Cause.** Not traced. The simulated fleet shows it too, so it takes only the locator and a backlog of reports.
With six hosts and a hang of 45 s, it showed on 2 of 8 seeds at 100 probes a second for each port, 1 of 8 at 300 and none of 8 at 800.
An untested guess: in `findingFor`, the backlog's hits have no former owner, and the rule for lasting trouble joins two shortlists only if one is within the other.

**A partial fix.** The guess was right for most runs. The backlog names one link of the open shortlist, and no rule let a named place join a list with which it shares no hit.
Now one does, if the harm is alike. On seeds 0 to 59 of that six-host fleet, at 100 probes a second:

| | seeds that page more than once |
|---|---|
| Without a hang, before and after | 2 (17 and 35) |
| With a hang of 45 s, before | 28 |
| With a hang of 45 s, after | 11 |

The other runs were not traced. They belong to how this locator matches verdicts to findings, and it is being replaced, so it gets no more rules.

**Tests.** `TestAStandingFaultPagesOnceAcrossAHangOfTheCollectors` has a seed that is fixed. `TestAStandingFaultAlwaysPagesOnceAcrossAHang` has one that is not, and is expected to fail as `hang-pages-again`.

**A further attempt, not kept.** The other runs were traced. Each part of a backlog has few hits and can get another shortlist, and `findingFor` compares the proposed places, before the veto has added the faulty link.
Joining a backlog's new finding to an open one, if both list a link whose loss has had no break, left 7 of the 60 seeds. Whether that hides a second fault was not checked in random runs.
