# A new total loss joined an acknowledged finding, and did not page

Found by an independent test of two fixes, on Linux routers: for [a way back that dies too](way-back-dies-too.md), and for [a list after a resume](listed-again-after-a-resume.md).

## How it showed
- A dead link was acknowledged and repaired, and its other direction died at once. The old finding named the cable, and nothing paged. A way back that recovered stayed named.
- A spine's null route for one host was listed and acknowledged. While that host was paused, the route was repaired and the host's link died. The old finding came to name that link.

## Cause
Both fixes decide from the first hits that a loss is more of a known one, and nothing reviewed that. The first hits cannot tell.

## Fix
Joining is now provisional.

- A way back belongs to a link's finding only while volleys find both dead. If it outlasts the link by 3 s it gets its own finding, with its hits. If the link outlasts it, the finding names the link again.
- When a list ceases to be watched, what it said is put by. The finding goes back to that, and the later hits are weighed without it, if they take what it had spared: a host and a rack that `unreachable` lacked, too often for it to have missed them, or every five-tuple of pairs that had kept some. Only senders report the latter.

The same runs showed that a switch's black hole which was named before a pause, and only listed after it, paged again. It now carries on as a list does.

## What did not work
- Ending the acknowledgement when the place leaves the acknowledged one, which was not built: the dead host link was on the acknowledged list, and the cable of a link that drops ARP is not.
- Putting the finding by at every unwatched moment. A dead host link is itself unwatched, so the copy soon had the new victims.
- Leaving the first loss's hits to be weighed again. One verdict then covered both losses, and the new finding took the old one's time.
- The first check of victims did not take a rack in `unreachable` for each of its hosts, and the unchanged fault paged again.
- Counting hosts that were down before as new victims. A dead ToR got a second finding when one came back (`TestDeadToR`).
- New victims alone. Under `--max-mbit 25` the dead host link's rack-mates gave one hit in 20 s.

## Test
`TestAWayBackThatDiesAsItsLinkIsRepairedHasItsOwnFinding`, `TestAWayBackIsPartOfALinksFindingOnlyWhileBothAreDead`, `TestALossWithNewVictimsAfterAPauseHasItsOwnFinding`, `TestASwitchsHoleThatIsOnlyListedAfterAPauseKeepsItsFinding`.

## Cost
A listed fault pages again if routes that changed during the pause give it more victims. The old finding can show the new place for a few seconds.
A second loss that looks the same to the same victims still joins, as does one after a first loss of under 5 s. The checkpoint has two more fields.
