# All tests share one explanation

Floor faults were the largest group of misses: 77 of 237 in 593 random runs. The loop had tested nearly all of them. Its debug log showed why it gave up.

| what the log showed | cause |
|---|---|
| Five rounds with odds over 400, and the same rival each time | Controls were chosen by a fixed rule, and not against the rival |
| `uneven` or `too faint`, with witnesses such as 3/81, 79/80, 5/81 | A second fault on one witness. Each suspect was judged as if it were alone |
| Up to 16 tests in vain at once, and a bar of 24 | A lossy switch has every link around it tested, and each test was charged as a false alarm |
| 0 to 9 of 30 rows kept | One moved five-tuple threw out every row that had not been traced again. A paused host got tasks for 2 s |

A round across a floor fault loses about 17 probes, and a clean control of the same size is worth 17 · ln 2 = 12 against a rival that has both. So one round can name a lone fault, and two a contested one.
Two explanations that differ only in a rate, as when a fault starts in series with a known one, need about 150 lost probes for odds of e⁷. That is all that 2 s can give.

## What each step gained

On the 70 runs that had missed a floor fault, so some of the first gain is only another draw.

| step | placed |
|---|---|
| Each test by itself | 64.3% |
| One table of rows, one explanation, controls aimed at rivals, and what is found but not named is believed | 71.4% (58 of the runs) |
| Moved rows count on their new paths; absent hosts are left out; clean controls clear the search's rivals; a lead of 8 in place of 11 | 75.0% |

On 191 runs that were not picked, the share went from 91.9% to 94.1%.

## What failed

| guess | what happened |
|---|---|
| Warnings that nothing explains can stand in for a baseline that is not yet learnt | In a storm they hid every floor fault elsewhere. Now only the warnings of false alarms do |
| A fault may come and go with any round | With 13 tests at once, rounds are 20 ms apart. A link shed its clean witnesses that way, and was named for a switch that picks pairs. Overlapping rounds are one step, and a fault is on while it has warnings |
| Any other fault may excuse a witness | A fault that picks five-tuples is then explained as one fault for each. One with under three pairs of hosts may excuse a quarter of the witnesses |
| A warning that is traced across the link confirms stale rows | After a rehash, the stale rows hid a lossy switch, and a link out of it was named. That holds now only for faint loss |
| A row that was not traced again is right unless another has moved | A rehash moves all at once, and the few traces may show none of it. Beside other trouble, the rows that were traced again must carry the name alone |
| Routine losses at the tested rate show that a test's probes were lost, not late | On a host's link with 5e-5 of its own, 14 losses stood against 27 due, which is no answer. The share of warnings that come to nothing is one |
| Dropping a test's traces leaves the switch's answers to the search | No run changed. The answers had gone to the first warnings |
| Once a test has cleared a warning's likeliest link, its other links should be tested | One noisy link then had 49 rounds around it in a minute, and not under 10. No missed fault was gained |
| A test that names the link which the search has proposed confirms that finding | The proposal may be for another fault, whose hits then got the name. It must be for like loss |
| Sibling ports always fail together cheaply | Then the one uplink before them can never be named. They are cheap only where a control could rule them out |

The per-test judge is in 9f59859.

## Where answers are scarce

Five senders get five answers a second from a spine, and the first warnings use up the burst. Tests then had six harmed witnesses and clean controls, but no trace to confirm them.
Later rounds now trace the harmed rows first, a test that has found a fault waits for answers, and a fault with one harmed row that seems to have stopped hands the test to that row's other links.
`dead-switch-in-a-failover` went from 0 of 4 variants placed to 8 of 10.

## What is left

- A link with no survey across it has no witness.
- In a storm, receivers send few warnings, and a link without one is not named.
- Both directions of a rack's only path through a switch are that switch.
