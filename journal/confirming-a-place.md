# Confirming a place

**The problem.** A healthy place was named in about 1 random run of 200, and the drain hook acted on any critical name.
Higher thresholds and a last check on the same evidence had not cured that, since in those runs the model was wrong. A name needs evidence that had no part in choosing it.

## Options

| option | what speaks against it | built |
|---|---|---|
| Call a place confirmed if a test named it | A test chooses among its suspects, so its counts are what chose the place. Flips and switches get no test | No |
| A further round of tests on new five-tuples | A round is up to 56,000 probes across the place, with traces from switches that answer once a second. It needs new code for flips, sizes, classes and pairs. Agents that take no tasks would never get a confirmed finding | No |
| Hold a name back until it is confirmed | A loss is final only after 2.1 s, so floor faults would be named about 4 s later than now | No |
| **Judge the rotation's later trains** | It cannot narrow a list, and is slow for a very faint fault | Yes |

The rotation already sends on new five-tuples across every link and beside it, in every size and class, and traces those that are harmed.
So the published place is taken as a prediction, and only trains that were sent after it count (`finding/confirm.go`). That is done as a version is published, and never causes a version or holds one back.
It costs no probe, no trace and no shortlist, and no fault is named later. The leader goes through a finding's hits and the other hits of a short time, once for each version until it is confirmed. In the simulated tests beside standing faults that is under 0.5% of the CPU time. It was not measured at 4,000 hosts.

The finding's own hits are not enough, since the search gave it those that fit. Every other link on their ways is judged by the hits that avoid the place, whoever has them, unless another place that stands does.
A link that most of them crossed needs positive evidence: other traffic that was spared.

## Measurements

All are of the virtual lab. Twelve kinds of fault lasted 22 s each, under two sorts of background loss.

| fault | named after, in s | confirmed after, in s |
|---|---|---|
| 0.03%, 30%, 5% on a host's link, and two siblings | 0.3 to 0.8 | 4.4 to 5.4 |
| 95%, bursts of 5%, and a lossy switch | 2.0 to 3.5 | 7.4 to 7.8 |
| Flips in 0.005% of packets | 1.7 to 2.2 | 8.3 to 9.1 |
| A dead uplink, and a dead link below a spine | 4.5 to 4.6 | 8.5 to 8.6 |
| 3% for a fifth of the pairs | 3.3 and 12.4 | 7.4 and 17.4 |
| Blackouts of 20 ms | 6.1 to 6.3 | 12.5 to 12.7 |

In 80 random runs (seed 5150) no place was wrong, 95.97% of 347 faults were placed, and every confirmed finding was of a placed fault.
Of the 101 findings whose harm went on for over 2 s after they were named, 82 were confirmed. Those faults last 8 s at most.
Eight of the other 19 were black holes in a switch, where only the first group of victims had counted as the place. Now all groups do, and at least two of the eight are confirmed. The other 11 were not traced.

**Would it refuse a wrong place?** Wrong places are too rare to count. The first try was to switch off the veto and the last check, but 60 random runs then had no wrong place either.
So each confirmed finding was also judged, at every later version, as if it named another link that 15% of its hits may have crossed.

| decoys | confirmed |
|---|---|
| 507 for partial loss | 0 |
| 184 for total loss | 36 |

So for total loss the rotation shows only that new five-tuples go on dying on ways through the place. The place itself rests on the inquiry, whose later volleys must still be lost, but those use five-tuples that chose it.
A new volley with traces would close that gap.

**A wrong guess.** Dead links were at first never confirmed, and merged hits got the blame. The cause was that the latest 64 hits spanned under the 0.25 s that rules out a burst. Any fault with over 250 traced hits a second would have met that.

## Not done

A list is not tested in order to narrow it. No special case of the veto or the last check was deleted, since those still decide what is named before it can be confirmed.
Confirmation sends no webhook event, because each fault would then have one more. The drain hook looks the finding up instead.
