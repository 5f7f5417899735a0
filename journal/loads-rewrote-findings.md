# A topology load rewrote saved findings

Found by independent tests of the operator's tools and of locating, on real agents.

## How it showed
The ordinary repair: a lossy cable is moved to a spare port, and the topology is loaded. The closed finding then named the healthy new port, and `between` for its time turned from `harmed` to `clean`.
Removing the cable instead opened `stale_topology`. A renamed host stayed `silent` under its old name. Dropping a running host beside a known fault paged a second, `unlocated` finding.

## Cause
A load starts a new locator, which reads the last 90 s of reports again, and laid them on the new topology. Traces show switches, not ports, so they fitted the new cable perfectly.
The restored finding had lost its place, took its hits back, and was moved by the next verdict.

## Fix
- The collectors save since when each pair of devices has been cabled as it is, and each address owned (`locate.Cabling`, 21 bytes a part, written only by a load).
  Evidence from before a change is laid only on routes that the change cannot have touched, and contradicts nothing.
- A finding that has lost a part of its place is *displaced*: it says what it said, takes no verdict, and closes. A closed finding's hits are not weighed again after a load.
- Older harm that no finding has counted joins the finding of its time that was on its way, or else gets one without a place.
- A report under a name that the topology lacks does not make that host missed.

A second locator on the former topology would have named ports for late reports too. It was not built: both would have had to own findings, and a failover would have needed every former topology.

## What a review then found
The background on a changed cable became an `unlocated` finding, since its last 10 s had no place and no baseline. The older losses there, which the former leader had made nothing of, now serve as one.
A fault elsewhere lost the fifth of its hits that also crossed a changed cable, because they were lodged before its finding existed. They now wait 5 s for it.

## Test
`TestALoadChangesNoFindingsPlace`, `TestALoadMakesNoFindingOfTheBackground`, `TestARenamedHostIsNotMissed`.

## Cost
Harm on a changed cable that is first reported after the load has no port. Correcting only a port's name in the file, while its fault is on, closes one finding and opens another.
The time of the load stands for the time of the recabling, which the collectors cannot know.
