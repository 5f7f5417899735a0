# A known dead cable gets a further finding

Found by an independent test of the fix for [unwatched faults](unwatched-is-not-over.md), on real agents. It is still open, as `only-listed`.

## How it showed
When a rack's pause ended, or its cut-off agents returned, a cable that was dead both ways got a further finding, a shortlist that can page.

## Cause, as far as known
With cores to spare it did not show: not in one real run with a pause, nor in a real and a virtual one with a partition. An inquiry then measures the cable, and overrules the search.
A simulated fleet, which makes no inquiries, shows it in a partition. The rack's own reports are missing and then come all at once, so the loads are off: the search gives the cable a loss rate of up to 5, and finds its trains again at the rack's switch, its hosts and its other uplinks.

## Failed attempts
- Giving a list's trains to the known cable if that has no verdict of its own, and all verdicts together lose no more than it would. That took many such verdicts, but others come beside the cable's own.
- Giving them to the known cable whenever the search has that among the list's rivals. Two simulated fleets still had 3 and 11 findings.

Both could also hide a second dead link, so neither was kept. The loads of whole trains during a partition are the thing to mend.

## Test
`TestADeadCableKeepsItsOneFindingWhileItsRackIsCutOff` is expected to fail.
