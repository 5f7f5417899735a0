# A page always arrives

## Problem
With the ledger of [one-alert-across-failovers](one-alert-across-failovers.md), no leader's death lost a page. Six other things did, each shown against real collectors and Alertmanager 0.25.

| what | cause |
|---|---|
| A warning's reply is lost, and the fault turns critical. The receiver drops the page as a repeat | The key counted confirmed events, and a retry was built anew from the finding |
| A firewall forgets one connection. A page waits 158 s | HTTP/2 sent every retry down it |
| A proxy's `Date` is 2 s fast. A resolved alert fires for a day | Alertmanager merges away an end in its own future |
| 36,000 silences of other teams, 17.7 MiB. No alert at all | Every send began by listing them |
| The wall clock is two days fast for 1 s. An unsent page is dropped | Its age was the difference of two wall readings |
| The leader cannot reach the pager | Nothing made it give way |

## Roofline
A page needs one confirmation of the lead, one commit to fix its key, and one request: some 10 to 20 ms on one machine.
From `opened` to the webhook, three collectors on three cores, nine faults each:

| | median | range |
|---|---|---|
| A round every 250 ms | 145 ms | 93 to 165 |
| A round when the findings' revision moves | **26 ms** | 22 to 52 |

That includes the finding's own commit. The store changes with every batch of reports, so a sender wakes on each but reads only one local counter.

## Choices
These were argued, and only the chosen one was built, unless it says otherwise.

**Keys.** The event on its way is saved with the ledger, and a retry keeps its meaning. Another meaning takes the next key.
- A hash of the content in the key is simpler, but a shortlist that narrows between tries would then page twice.
- Always finishing the old event first would hold a page behind a warning that the receiver rejects, and page for a finding that has been acknowledged meanwhile.
- So a `firing` is kept until it is confirmed, unless it gets worse or quiet, and anything else is replaced. The receiver may hold any replaced version, so all their labels are ended.
- The first version was wrong. A property test with 500 seeds found a downgrade whose reply was lost, followed by critical again, which went out as `updated`.

**Connections.** HTTP/1, with `TCP_USER_TIMEOUT` at 3 s. The second fault paged 4 s after it began.
HTTP/2 pings would do for a dead socket, but not for a proxy that answers pings and has lost its upstream. No keep-alive at all costs two more round trips for each request.

**Alertmanager's clock.** There are two readings, the node's and `Date`, and either may be wrong. An end takes the earlier and a lease the later.
That fails if Alertmanager is behind both, so an ended alert is read back. If it is still listed, its `updatedAt` is Alertmanager's own clock, and it is ended at that.

**Silences.** Alerts that need none are posted first. Silences are asked for by finding, and only for an alert that is or was quiet.
One marker on all of dropsight's silences would need one request, but would miss those of 0.2.0, which last a day and would hide a fault's return.

**Ages** are on the fleet timeline.

**Handing over.** Once a receiver has taken nothing for 1 to 2 s, all nodes send `HEAD /` to the receivers. The leader gives way only to a peer that reaches strictly more.
So a pager that is down for all, or that refuses one event, causes no election, and two nodes that each reach another receiver do not swap.
With the leader's proxy swallowing requests, the page came 4.9, 5.0 and 5.0 s after the fault began. Relaying requests through a peer would spare the election,
but makes every collector a proxy for URLs with secrets. A receiver that answers and refuses only this node's address is not noticed.

**After a restore** nobody knows which alerts were raised since the backup. For a day, the leader resolves those with exactly this fleet's labels that nobody repeats.
That compares two of Alertmanager's own times, so no clock matters. A webhook cannot be asked, and gets one `restored` event. Its keys jump by 1,000, since the lost span may have used the next ones.
