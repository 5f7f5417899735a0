# A webhook on the leader's loopback blocked the handover

**Found by** an independent test of the clients and connectors.

## How it showed
The leader lost its way to Alertmanager, and the other nodes had theirs. It kept the lead, and nothing paged, since only it could reach the drain hook.

## Cause
A leader gave way only to a peer that reached strictly more, so that two nodes would not swap for ever.

## Fix
That is still tried first. At the next comparison, 5 s later, the leader also spares the receivers for which nothing waits. So nodes take turns, and only while some event waits for the other one. The page came after 12 s.

## Test
`TestNodesThatEachReachOneReceiverTakeTurns`.

## Cost
While no node reaches every receiver, an event can cause two handovers, and wait up to 30 s for its turn.

## Attempts and wrong guesses
The first idea was to ignore receivers on loopback. It would have lost the hook's events for good, and it fits only this one layout.
