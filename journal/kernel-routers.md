# What kernel routers showed that the lab did not

The virtual lab hashes, answers and reroutes as it was told to. `go test ./scenarios/bgp -bgp` has Linux and FRR do it. After tests, the veto and retraces
were added, five of its 21 tests failed now and then. Each failure was run again with every hit, survey and weight in the leader's log.

| seen | cause | cure | afterwards |
|---|---|---|---|
| `verify` of a lossy link: "no traffic crosses it" | Linux answers one asker six times, and then once a second. The fault's own hits had those answers, and a silent hop left every five-tuple in doubt | Ask the silent hops again until a second has brought nothing. A refused request costs no answer, so asking often wins | 40 of 40 on the model with a spent switch |
| `verify` of a congested port was never clean | An open finding of congestion ended the test before its gentle burst | The gentle burst decides | |
| `verify` sent 50,000 probes of 2,000,000, or none | Without offloads a sender pays for the whole path, and an agent that is held up sends nothing | Send again at the rate that was managed, for longer; start afresh if a turn was missed | |
| An access list at an agg named its healthy link to the rack | No probe tells them apart | The agg's own answers cross that link, and arrive | Wrong in the one run before, and in none of 7 since |
| A small MTU gave shortlists and four pages | It harms both ways, and each direction's hits kept the other from clearing the switches | Hits on the way back are not other traffic | |
| A lossy MLAG peer link stayed on a list at 1,200 hits | It counted as a link from above, so that side of the switch was a rival for good | A link within a tier is on no side | Failed in 1 of 4 runs before, and in none of 8 since |
| A pulled cable's healthy neighbour was named, 35 s later | Linux gives all five-tuples of a withdrawn next hop to one neighbour. One control across the returned cable vouched for every retrace from its absence | Each retrace needs the other choices seen in use by its own time | |
| A pulled cable got a second finding, which paged | Retraces' controls all go to the rack behind it, and counted as random surveys. Healthy uplinks of other racks got weights of 0.14 to 0.3 | Controls are no draws | |
| A drained link still counted as watched after 30 s | Its sibling's switch got twice the traces and left some unanswered. Those excused the drained link, and the sibling's weight rose to 24 instead | A switch that answers over its other links is not the silent one; no link steps up while all its siblings are missed | Failed in 3 runs in a row before, and in none of 4 since. On the model, seen in 18 of 20 runs, against 10 |

The two cures for pulled cables together left 33 virtual runs with blackouts or five-tuple holes as they were: 149 of 161 faults placed, against 150.

## Wrong guesses

| guess | what happened |
|---|---|
| Tests never named the peer link because one uncovered row blocks them | No row was covered. A veth counts as a NIC whose counters are 2 s old, so a link with two receivers behind it is left to the search |
| A light ECMP member's weight is off because it is refined too seldom | With no hysteresis at all, the share that is off by a factor of 2 after 30 s stayed at 7 to 10% of 600 runs. Only about seven surveys cross it in that time |
| A cable that gave two one-way findings was the search's mistake | The test had cut the directions 0.5 to 0.9 s apart. It now cuts both in one transaction. A cable that really dies one way first still pages twice |

## What is left

- Bursts that overflow a queue for a few milliseconds every 3 s harm a probe about half of the time, and a finding takes six such moments.
  So it comes after 20 to 60 s, or later in about a third of runs. Fewer moments would do only by lowering the bar for every fault.
- When the hypervisor takes a fifth of the CPU, a 500 Mbit/s queue in software gets over 20 ms deep. The port then has a finding of delay beside that of congestion.
