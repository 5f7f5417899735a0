# Renaming a switch splits a lasting fault's finding (open)

Found by an independent test of the operator's tools, on real agents.

## How it showed
A port lost 1% throughout. A load renamed the switch at its far end. The finding closed and resolved, and a second one paged, without the acknowledgement.

## Cause
A cable goes by the names of both of its ends, so the finding had lost its place, and was [displaced](loads-rewrote-findings.md).

## The first attempt, which was undone
An open finding followed a cable that had kept one end and both of its ports' names, if the name at its other end had left the topology.
An independent test of that change found it worse than the bug. A finding has one place for all of its time, so the new name went into its past:

- `between`, for a span before the load, looked for the new name in the old topology. 17 of 32 pairs turned from `harmed` to `clean`.
- A lossy switch that is *replaced* by one of another name looks the same. The healthy new one was then blamed for a time before it existed.

## The second attempt, which stands
Each finding keeps the names of its own time. A new one `continues` a displaced one if the harm is alike, had no break of 10 s, and is on links that kept one end or are the only ones between the same devices.
The store then gives it the acknowledgement, unless it is more severe. Its alert begins as `acknowledged`, since the old one resolves. A sound replacement has no harm, and so no finding.

## Both switches
A load that adds a domain renames both ends, and so paged again. Ports' names alone would not do, since every pod has the same ones, and a new fault would come acknowledged.
So most of the old finding's traced trains must also have crossed the link, as their addresses show on the new topology.

## Hosts
A later test gave hosts a domain. The acknowledged findings of one that was still dead, and of one with a wrong route, came back unacknowledged, since a host's findings go by its name.
A new one now continues one that was open when its name left, if the cause and the name before the domain are the same, and it begins within 10 s (`TestAHostsFindingContinuesUnderANewDomainUnlessItHadABreak`).
An independent test then showed `web.dc2` inheriting the acknowledgement of a `web.dc1` that a load had removed, so that its warning never fired. The new name must now have an address that the old one had before that load (`TestANamesakeDoesNotContinueTheFindingOfAHostThatLeft`).
Only the leader that saw the load knows that, so after a failover in those seconds the warning fires again.
Any other new name is not followed. `TestRenamingAHostKeepsItsFinding` is expected to fail.

## Still open
There are two findings. One that nobody has acknowledged pages again, as does one whose devices were both renamed along with a port or their addresses, or that a silence of the old name covered.
One finding for both times would need a place for each, in `between`, the index, the drain hook and every client.

## Tests
`TestAfterEverySwitchIsRenamedAFaultOnLikePortsContinuesNothing`, `TestAFindingContinuesThatOfALinkWhichALoadRenamed`, `TestAnAcknowledgementGoesOnWithAFaultWhosePlaceIsRenamed`, `TestAnAcknowledgedFaultKeepsAQuietAlertWhenItsPlaceIsRenamed`.
`TestRenamingASwitchKeepsTheFindingOfItsLink` and `TestRenamingAPortKeepsTheFindingOfItsLink` are expected to fail. The first also demands that the saved place stays.
