# Entries that never arrived over slow links

An independent test of the collectors loaded a topology of 3 MB across the documented links (80 ms, 5% loss), and nothing was acknowledged again. A follower that was 20 MB behind on 4 Mbit/s never caught up.

## Cause
The [sender had no time limit](failing-slowly.md), but the receiver's server read every body under one of 20 s. A request held up to 16 MiB, none of which counted until all had come.

## Fix
Entries are read as snapshots are, for as long as they keep coming. A request holds about 1 MiB, so a follower saves as it goes.
While Raft probes a follower it repeats its entries at every heartbeat, so a repeat is always waiting when a long request ends. The sender drops it, or a large entry would cross twice.

The load is now confirmed after 50 s, and the follower catches up in 80 s. `TestAnEntryMayOutlastTheServersLimitsAndTheLeadersPatience` covers the limit.

An independent review found the same 20 s on a topology that a follower passes on or offers. The server now allows 2 minutes for those, as the command does; an offer is given up after one.

## What is left
Reports wait behind a large entry, as the log has one order.

A node still never catches up if the group logs over 1 GiB during one copy of the state file. No fix was built. The log would have to be read from disk and grow without bound, against the promised size of `log.db`,
or the leader would have to refuse reports for the sake of one node. `TestTheLogOutlastsAnySnapshot` is expected to fail.
