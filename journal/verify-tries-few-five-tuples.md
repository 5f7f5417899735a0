# `verify` tries few five-tuples

**Found by** a reading of the manual. A fault that picks few five-tuples is missed, unless a finding lists them. **It is not fixed.**

With played agents, a link that loses 2% on one five-tuple in 32 was called `clean` so often:

| five-tuples wanted each way | of 20 tests |
|---|---|
| 8, as now | 16 |
| 32 | 12 |
| 128 | 12 |

Each must be traced across the link before and after the burst, and the search probably ends before it has so many. Even 128 would miss that fault once in 60 tests, and a rarer one mostly. The change was not kept, since it spends the switches' answers for little.

**Test.** `TestALinkThatHarmsFewFiveTuplesIsNotClean`, which is expected to fail.
It once excused every `clean`. It now excuses only a test that sent on no harmed five-tuple, and fails if one met the fault and passed the link.

**Why more five-tuples cannot cure it.** A link that drops everything on one five-tuple in 10,000 loses 0.01%. Ruling that out with 95% confidence takes 30,000 five-tuples across it, and an agent counts at most 256 at once.
Calling every such test `untested` would leave no link `clean`.
