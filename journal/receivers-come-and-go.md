# One page while receivers come and go, and none lost

## Problem
Three scripts with real collectors and a real cluster of two Alertmanagers each got a second page. Two more ways to lose a page were found by reading.

| what | cause |
|---|---|
| A receiver returns to the flags, and every fault of its absence pages | Its ledger had stood still, which looked like a receiver that was down |
| A member is added, and a fault that had come back pages | The new ledger gave it no `recurrence`, so the two held different alerts |
| A member comes back during another's hold | It began a hold of its own, and still fired after the other had resolved |
| Alertmanager drops an alert over a limit | It answers 200. If the fault was over before a repeat got in, nobody was paged or told |
| A receiver forbids one node | Any answer counted as reaching it, so the lead stayed |

The first three have one cause: a ledger for each URL, where a cluster must act as one.

## Options
These were argued, and only the last was built.

| option | for | against |
|---|---|---|
| One ledger for all Alertmanagers | Members cannot disagree | Retries, metrics and handover are per member. A 0.4.0 leader in mid-upgrade reads only the old ledgers, and would page again |
| A shared record of what has paged, kept for a day | One lookup answers every case | A lived-in fleet has over 17,000 findings a day, and the note is rewritten whole |
| Delete the ledger of a receiver that leaves | Three lines | A mistyped URL that is corrected loses the pages in between, and the receiver's standing alerts never resolve |
| **A newcomer goes on from a ledger in use** | Old leaders can read it all. What nobody took is still owed | One more note, and one read before the senders start |

The list of receivers in use went into the note that 0.4.0 only tests for being empty. An Alertmanager copies another's whole ledger, so groups, extra labels and holds agree too.

## Resolving together is not enough
Ending the late member's hold when the other resolves leaves a race, found by reasoning and not seen in a run. A member waits 15 s for each peer before it notifies, with the alert as it was.
If it is sent the alert in the last seconds of the hold, it can notify after the other's "resolved". So a missed page for a fault that is over is not sent while a healthy member holds it.
If that member's repeat fails, it may have died before paging, and the page goes out.
A member that restarts and gets a routine repeat in those last seconds can still meet this race.

## Refusals
Comparing the nodes' answers to `HEAD /` would miss a rule on one path, or a stale password on one node. Only a real event shows a refusal.
So a node remembers for an hour that it was turned away, and tells its peers that it does not reach that receiver. A receiver that forbids everybody costs one handover for each other node in an hour.
Statuses that are about the event, such as 400 and 413, cost none.

The limit on alerts is played by a proxy in the test, since Alertmanager 0.25 has none. Where reads are refused, a dropped alert still goes unnoticed.

## Tests
`roster_test.go` and `refusals_test.go`, in `collector/alert`.
