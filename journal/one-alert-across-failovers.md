# One alert for each finding, across failovers

## Problem
The fault that matters lasts 2 s. Its finding is open for about 10 s, may start as a shortlist, and may be made by a leader that dies a moment later.
The obvious sender posts the open findings every so often. It loses the brief ones, and repeats all the others after a failover.

## What Alertmanager does
Version 0.25 with default timing (`group_wait` 30 s, `group_interval` 5 min), fed by hand and watched for 640 s:

| Sent | Notified |
|---|---|
| Only as resolved | Never |
| Firing, resolved 10 s later | Never |
| Firing for 60 s, into a group that had already notified | Only as resolved, at 330 s |
| Firing for 360 s, into such a group | Firing at 330 s, resolved at 630 s |
| Firing, then with a `port` label changed | Twice as firing |
| Ending in a day, then again as ending in 40 s | The day stood |

So passing on a finding's real open and close would page nobody for the very fault that the product is for. The alert has to be held, and by the sender,
since a future end cannot be brought forward. The place has to stay out of the labels.

## Choice
Each receiver has a ledger in the replicated store: a cursor over findings' revisions, and what it has been told of each unresolved alert.
- A closed finding is news if its first revision is past the cursor. Without that, late evidence for an old finding looks like one that opened and closed unseen.
  Remembering every finished id would do too, but a rolling restart adds 4,000 to a value that is rewritten on each send.
- The ledger is written when an alert's state changes, not when a finding's counts grow. With 2,000 entries it is under 64 KiB.
- An entry is saved before its first send, and an event's key comes from the entry. So a leader that dies after a POST causes a repeat with the same key.
  Recording before sending would avoid the repeat and risk losing the page, which is worse.
- Acknowledging makes an Alertmanager silence. Resolving the alert would stop repeats too, but tells the pager that a port which still drops is fixed.
- Ends are put on Alertmanager's clock, from its `Date` header. An end 30 s in its future would be merged away, as in the last row above. That was [not enough](a-page-always-arrives.md).

In 200 seeded runs with failing writes, failing receivers and leaders replaced at random, each finding fires under exactly one key and ends resolved.
In a lab of 60 agents, four findings reached a webhook 107 to 207 ms after they were made, one of them 3 s after the leader was killed.
In another, a 2 s fault came twice, 20 s apart, with the leader killed in between and all three collectors killed afterwards. The finding opened and closed twice.
A webhook and Alertmanager's receiver each heard one firing and one resolution.

## Wrong guesses
- The hold was first a flag, 6 minutes by default. That loses pages silently for anyone whose `group_interval` is 10 minutes, and delays everyone else's resolution.
  Alertmanager shows its routes, so the hold is now read from them and the flag is gone.
- Webhooks first resolved as soon as the finding closed. Findings close after 10 s of quiet and reopen within a minute, so a flapping port would have fired on each flap.
  An alert now waits for that minute.

## Metrics
Paging from Prometheus rules was ruled out for the same reason: a 15 s scrape can miss a finding that is open for 10 s.

The agent is the same binary, so it pays for every library's start-up. RSS of an idle program with HTTP and Raft linked in:

| Added | RSS | Start-up allocations |
|---|---|---|
| Nothing | 6.7 MB | 75 kB |
| Prometheus's client library | 8.2 MB | 308 kB |
| VictoriaMetrics' `metrics` | 7.1 MB | 132 kB |
| **Prometheus's `expfmt` alone** | 6.9 MB | 117 kB |

All values are read at scrape time, so a registry adds nothing, and the encoder still does the escaping.

That held while the agent shared the binary. Servers now run `dropsight-agent`, which links no metrics code, so the collector uses the client library.
