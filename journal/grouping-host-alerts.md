# One alert for a rolling restart, and no event behind another

## Problem
Version 0.1 raised an alert for each host finding. A rolling restart of 4,000 agents was 4,000 alerts, and past 2,000 at once the rest were dropped, open or not.
It also sent one event at a time, oldest first, so one that a webhook took 0.3 s to refuse used up every round: 0 of 4 later faults arrived.

## Grouping
The first host of a rolling restart looks like any lone restart. These were reasoned through, and only the last was built:

| Option | Why not |
|---|---|
| Leave it to Alertmanager's `group_by` | Webhooks have no such thing, and the ledger still grows |
| Hold host alerts to see whether more come | Delays every dead host by the longest gap of a roll-out |
| Some alerts, then a summary with an id of its own | Several alerts for one event, and the summary has no finding to acknowledge or link to |
| **Later findings join the first one's alert** | A lone host's alert is as before, and acknowledging it covers the roll-out |

One class for each cause fails, since a restart shows as `stopped` or `silent` and then `restarted`, and a stall as four causes. Those share a class.
That could hide a dead host in a long roll-out, so a member that stays open for two minutes leaves. The first rule for that, "when few are left", would have let the
last hosts of every long stall go as they recovered. Now each member is judged once, and stays if it began with the first and the first is still open.

In virtual time, 100 hosts restarting 30 s apart fire once, also with a new leader in every round. A stall of 4,000 is one alert in at most 6 events,
and its ledger stays under 64 KiB, since only open members' ids are saved.

## Delivery
Moving a refused event to the back is not enough: one that hangs still costs every other 10 s. Each event now has its own back-off, and there are four lanes,
new or retried and critical or warning, with four requests each. A new page can wait only behind four other new pages. The same case now delivers 4 of 4.

## Alertmanager
- After a restart it has neither alerts nor recent silences. Posting the alert and then its silence leaves a gap in which it pages. The silence now goes first.
- It does not notify again for labels that it has already notified, unless it has sent their resolution, and it sends none while they are silenced.
  So a fault that returns after an acknowledgement gets a `recurrence` label.
- Severity is a label, so each rise pages. A rate that hovers at the line would page without end, so an alert stays critical after its second page.

## A leader without flags
Saving the receivers in the replicated store was the obvious cure. But their URLs hold passwords, and a backup restored for a test would page the real on-call.
Instead a node without flags asks its peers, and keeps the answer in memory. The store holds one bit, that there have been receivers, which drives a notice.

## What random failures found
A seeded test mixes host trouble with refusals, failed writes and leaders that die with sends under way. Its first 20 seeds found two faults, of one kind:
a send that is not recorded may still have arrived. An alert on its way was folded into a group, and a fault that reopened after an unrecorded `resolved` paged nobody.
So both steps are now saved before they are sent, and neither can be taken back. 20,000 seeds then passed.

With nine real agents, a rolling restart and then a stall of all made 18 findings and one alert. But the webhook got two updates for each host,
because the causes present kept changing from `stopped` to `restarted`. An update now needs a cause that the group has never had, or twice the findings.
