# A link that a test had named was withdrawn

**Found by** a review of 480 random runs: 2 of their 29 unreported faults.

**Cause.** A test named the link, and opened `harm`. That became `loss` only with two reported hits. A floor fault whose routine probes gave just one was withdrawn after 8 s, although the test had lost many more.

**Fix.** In the last second before it would be withdrawn, one hit will do, if every warning has become a report. Late probes would have come by then. This is the review's patch, which named both faults in replays.

**Test.** `TestHarmThatATestAndOneReportShowIsNotWithdrawn`. **Cost:** none; such a fault pages about 7 s after its test.
