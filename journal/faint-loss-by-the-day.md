# Each link's faint loss, by the day

**Problem.** `review` saw only loss that had opened a finding. A link that loses one probe in a million does so about twice a minute, and the locator weighs
about a minute, so an optic that fades over weeks showed nothing until it was near the paging level. [The first design](review-from-findings.md) had said that
a link's own count exists only once the locator has placed it. That is wrong for long times: hours of traces say whose the stray losses are.

| Option | Verdict |
|---|---|
| The locator's own factor for each link | Not built. It is relative, it forgets, and it would tie the history to the locator's insides |
| Count the losses that cross each link, and compare it with its tier | Not built. Such counts add up over days, but with two uplinks a healthy neighbour gets half of a link's excess |
| Share each loss once, by running estimates | Not built. It converges over many periods, and until then a burst is spread over healthy links |
| **Fit a half-hour window by expectation-maximisation, and share each new loss by that fit** | Chosen. The shares add up over days, and it reads the saved reports, so the locator is not touched |

**What is listed.** A rate over twice the mean is not enough. By calculation, in a quiet fabric of 300 links with one that loses 13 probes an hour, its neighbours are given about a quarter
of those, which is ten times the mean. So a link must also have three fifths of the losses on its own paths. The price is that on a noisy fabric it needs about six times its neighbours' loss.

**Accuracy** (`TestOnlyAFaintlyLossyLinkStandsOutAndHasItsRate`: played five-tuples, half of the losses sampled, an hour at one rate and an hour at four times that).

| Link | Background | True | Read | Others listed |
|---|---|---|---|---|
| One of four uplinks | 0 | 2e-6, 8e-6 | 1.9e-6, 8.1e-6 | 0 |
| The same | 1e-7 a link | 2.1e-6, 8.1e-6 | 1.9e-6, 8.0e-6 | 0 |
| A host's link | 1e-7 a link | 2.1e-6, 8.1e-6 | 1.9e-6, 7.9e-6 | 0 |
| One of two uplinks | 0 | 3e-7, 1.2e-6 | 2.4e-7, 1.2e-6 | 0 |
| None, on two fabrics | 3e-7 a link | | | 0 |

With the agents' own code, in one virtual run of six hosts, an uplink that lost 2e-6 opened no finding. It was listed after 6 minutes, alone, and read 1.4e-6 after 8. It has not been tried in real time, or at scale.

**A crash that a real fleet found.** A leader that had no findings at its first outline, and some at its second, wrote to a nil map 5 minutes later. No test had run the diary's steps on a leader; one now does.

**Cost.** A period of 3,990 hosts with a full sample and a full window takes 0.17 s of one core in every 30 s (`BenchmarkPeriod`, on a busy machine). A link takes 24 bytes a day.
The sample stays at 2,500 reports a period however large the fleet is, so at 40,000 hosts a link needs ten times as long to stand out.
