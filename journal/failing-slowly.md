# Collectors that fail slowly

Raft replaces a leader that is silent. These three were not silent. Runs are on one machine, with three collectors on three shared cores.

## Lossy links
With 80 ms round trips and 5% loss between healthy nodes, the group kept electing. Each node sent to another one request at a time. A lost packet stalls a connection for
at least 280 ms, and two for 840, while followers stand after 350 to 700. A batch that took over a second was also given up, and its connection with it.

The network itself is not the limit: nine heartbeats fit in the shortest timeout, and all are lost with a chance of 0.05^9.

| Build, 90 s with 18 faults | New terms | Faults later than 15 s | Median | Slowest |
|---|---|---|---|---|
| 0.2.0 | 22 | 12 | 26.2 s | never |
| Heartbeats and votes on a second connection; entries take as long as they need | 7 | 6 | 5.4 s | never |
| **Heartbeats and votes on any free one of nine**, two runs | 0, 0 | 0, 0 | 4.0, 3.7 s | 7.6, 9.1 s |
| The same at 10% loss | 0 | 0 | 4.2 s | 5.8 s |

Without loss a finding takes 2.9 s. The middle row is `urgentLanes = 1`. Timeouts that grow with the observed gaps were not built: they make failovers slow just where they are likely,
and need a rule for shrinking again. Here no timeout changed. Over 40 elections among nodes 10 ms apart, the median was 558 ms before and 541 ms after.

Entries stay on one connection, since out of order they are rejected. At 5% and 80 ms, TCP's usual estimate for one is 100 kB/s, which is the limit on reports between such sites.
Their request now ends only if heartbeats fail too, or the kernel has had no acknowledgement for 3 s.

The first version (30793ef) left a follower without entries for good, which the history check found within 100 faults on five nodes. A node lost power with a request in hand, and was back before heartbeats had failed for a second.
Nothing was unacknowledged, so only the keepalive ended the request, after 15 s. Meanwhile Raft repeated its probe at every heartbeat, which the single connection used to pace, and the batches grew faster than they could be sent.
Keepalives now come each second, and a batch holds only the last of such repeats. Power losses of 10 to 110 ms showed it within 24 faults; ordinary ones did not in 115.

## A slow disk
A leader handed over only when one write took 10 s. With syncs of 1 s it never did. Uploads stayed quick, as two followers make a majority, but every finding and query waits for the leader's own state.

Each node now tracks the share of the last 3 s that its log spent in writes beyond their first 100 ms. A leader above 0.4 asks the others for theirs, and yields to one below 0.1.
A limit on the leader's latency alone was not built: under a load that slows all disks, the lead would go round and round. The state file's writes do not count, because a leader that is short of CPU for locating would look slow beside its followers.

| Syncs of 1 s on the leader | Five findings took |
|---|---|
| 0.2.0 | 18.1 to 22.3 s |
| Now | 2.8 to 3.0 s, as on healthy disks |

## Long snapshots
The receiver's server allowed 2 minutes for a reply. After a longer transfer it installed the file but could not say so, and the leader began again. 12 GiB take 103 s at 1 Gbit/s.
That deadline is now lifted, and only 10 s without progress end a transfer. One of 130 s now installs once.

The leader streamed from an open transaction, in which bbolt can reuse no page, so its file grew by all that was written meanwhile. It now makes a local copy first, as backups do. That needs room,
and a group that cannot mend itself is worse than a larger file, so a leader without it streams as before. It asks first whether the receiver is up and free, or each refused try would cost a copy.

The log must still reach back to the snapshot when that is installed. It is held for the transfer and as long again, up to 1 GiB of memory. Over a link too slow for that, [a patch follows](snapshots-without-end.md).
