# What a large fleet costs the leader

**Question.** Is it requests or the locator that keeps five collectors from serving 16,000 lived-in hosts?

These are 10 s of the leader's profile, from 15 s after a cold start, in six runs on 32 idle cores. Three had streams and three had none, which made no clear difference to the leader.
Reports were compact. The locator did not yet count out standing faults at a cold start, and followers did not yet gather heartbeats.

    go run ./bench/livedin -hosts 16000 -nodes 5 -seed 7 -failovers 0 -out DIR -profile 15s

| part | cores |
|---|---|
| All | 2.6 to 3.0 |
| Answering about 12,000 heartbeats a second | 0.41 to 0.58, in about equal parts to decode, to admit and to reply |
| The rest of all requests | 0.27 to 0.40 |
| Applying about 11,000 reports a second | 0.29 to 0.40, of which 0.1 writes their ids |
| Raft's log | 0.03 to 0.05 |
| Garbage collection | 0.23 to 0.32 |
| Keeping the plan | 0.02 or less |

So all that is outside the locator took about 1.5 cores, and spreads over several. The locator was 24 to 29 s behind after 30 s in every run, and its one goroutine was the limit.
Up to half of that goroutine's time went on taking in heartbeats and reports, before any search. Up to 9,600 findings were open, and their kinds were not looked at.

The fleet was not served in full: it sent only 1.5 times the heartbeats of 4,000 hosts. Whether the player lagged or the agents held back was not recorded.
At a heartbeat's 35 to 45 µs and a report's 30, two heartbeats and one report a second from each of 40,000 hosts would take 4 to 5 cores. That is calculated, and no run had 40,000.

**The heap.** A collector let its heap grow to four times what was live. It now grows by at most 1 GiB, or doubles if it is larger than that. With 1.1 GB live, that is 2.2 GB in place of 4.4.
The price is up to three times as many collections. This was not measured by itself.

**Smaller things.** Working out a host's version of the plan was 0.11 s of the 0.88 s that heartbeats took at 1,000 hosts, so it is now kept.

**Seen and left,** as shares of a follower's CPU at 1,000 hosts:

- Each upload reads three notes, each in a transaction of its own: 6 to 11%. A cache would have to see every takeover at once.
- Each request hashes its certificate up to three times: 5%.
- Each request on a stream grows a new goroutine's stack: 5%.
- From about 35,000 hosts, a heartbeat with round trips passes 32 KiB, and needs a plain connection beside its stream. That is calculated.
