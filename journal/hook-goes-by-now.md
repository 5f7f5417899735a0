# The drain hook drained beside a dead cable, and on stale events

**Found by** an independent test of the clients and connectors.

## How it showed
One of a leaf's four uplinks went down, and 3 s later another began to lose 1%. The hook drained it, which left two. It did the same just after a failover. And while one drain took 50 s, it queued another link's event, and drained that link 41 s after it had been silenced.

## Cause
It counted a link unless the collectors called it unwatched, which takes tens of seconds, and which a new leader does not know at all. It also went by the finding inside the event. After a failed run of the command it skipped the checks altogether.

## Fix
No news is not good news. `/v1/fabric` gives the seconds since a trace took each link, and the hook counts a cable only once traces have crossed it both ways since the event came.
It waits up to 7 s in a request, then answers 503 so that the event comes again, and gives up after a minute. Before each run of the command it reads the finding, the silences and the fabric.

## Test
`TestDrainHookGoesByHowThingsAreNow`. The collector in `TestDrainHook` now serves findings, silences and crossings too; its demands are the same.

## Cost
A drain waits for traces, and a finding that closes meanwhile is not drained. The new hook drains nothing beside collectors of 0.3.0, which give no `crossed_ago`.
A cable that dies between its last trace and the drain still counts.

## Attempts and wrong guesses
Waiting a fixed time after the finding opens would cover the cable that died 3 s before, but not an event that comes an hour later, when a silence runs out. `verify` of each sibling would be proof, but needs the operator's key on the hook's host.
