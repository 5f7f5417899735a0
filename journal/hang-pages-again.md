# A standing fault pages again after the collectors hang (open)

**Found by** an independent tester. A port lost 1% throughout at `--max-mbit 6`, and all collectors were stopped for 30 to 60 s soon after its page.
On waking it got a second critical finding and page in 6 of 14 runs, five of them with a shortlist at the hang. Five runs without a hang paged once.

**Cause.** Not traced. The simulated fleet shows it too, so it takes only the locator and a backlog of reports.
With six hosts and a hang of 45 s, it showed on 2 of 8 seeds at 100 probes a second for each port, 1 of 8 at 300 and none of 8 at 800.
An untested guess: in `findingFor`, the backlog's hits have no former owner, and the rule for lasting trouble joins two shortlists only if one is within the other.

**Fix.** None was tried.

**Test.** `TestAStandingFaultPagesOnceAcrossAHangOfTheCollectors` has one of those seeds, and is expected to fail as `hang-pages-again`. It first checks that the run pages once without the hang.
