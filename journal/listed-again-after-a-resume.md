# A listed black hole paged again after `resume`

Found by an independent test of the clients, on Linux routers.

## How it showed
Under `--max-mbit 25` a spine's null route for one host got only a shortlist, which was acknowledged. In 4 of 4 runs a new critical finding paged 6 to 7 s after that host was resumed.

## Cause
A verdict is matched to its finding by the hits that they share, and a pause leaves none to share. Failing that, one list must hold the other. But the finding's own place was a single link, which only the veto had made a list.

## Fix
A total loss that shows within 10 s of a time in which an open shortlist was not watched carries on that finding, if the lists overlap and each place could have taken most of the other's victims.
The first attempt went by the finding's own place, not the published one, and changed nothing.

## Test
`TestAListedTotalLossKeepsItsFindingThroughAPause`.

## Cost
A second total loss for the same hosts that begins in such a time joins the first one's finding, [unless it has new victims](joined-an-acknowledged-finding.md). The [dead cable's further finding](dead-cable-found-again.md) has another cause.
