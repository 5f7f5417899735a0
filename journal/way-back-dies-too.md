# A cable that was dead one way paged again when ARP expired

Found by an independent test of the clients, on Linux routers.

## How it showed
A link dropped every frame, paged and was acknowledged. After 15 to 45 s a second critical finding paged for its cable, and the port was in both for good.

## Cause
Such a link drops ARP too, so the way back stops once the neighbour's entry expires. An inquiry measured that as a new outage, and an outage carried on only a finding with its own place.

## Fix
An outage whose suspects are all on one cable carries on that cable's open, critical finding of total loss, if that is still losing trains. While its outages show both directions dead, the finding names the cable.
The first attempt expected the second outage to name the cable. It lists the way back and the cable, since nothing tells those apart beside a dead link.

## What it broke
An independent test repaired an acknowledged link and killed its way back within 0.2 s. That joined the old finding without a page in 3 of 5 runs; with 3 s between, it paged. And a way back that recovered was still named 35 s later.
Both are [fixed](joined-an-acknowledged-finding.md).

## Test
`TestALinkWhoseWayBackDiesTooKeepsItsFinding`.

## Cost
The finding no longer says which direction died first. The fix rested on inquiries, which [was not enough](way-back-looked-drained.md).
