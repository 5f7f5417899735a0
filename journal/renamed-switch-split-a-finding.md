# Renaming a switch splits a lasting fault's finding (open)

Found by an independent test of the operator's tools, on real agents.

## How it showed
A port lost 1% throughout. A load renamed the switch at its far end. The finding closed and resolved, and a second one paged, without the acknowledgement.

## Cause
A cable goes by the names of both of its ends, so the finding had lost its place, and was [displaced](loads-rewrote-findings.md).

## The attempt, which was undone
An open finding followed a cable that had kept one end and both of its ports' names, if the name at its other end had left the topology.
An independent test of that change found it worse than the bug. A finding has one place for all of its time, so the new name went into its past:

- `between`, for a span before the load, looked for the new name in the old topology. 17 of 32 pairs turned from `harmed` to `clean`.
- A lossy switch that is *replaced* by one of another name looks the same. The healthy new one was then blamed for a time before it existed.

A second page is the lesser harm. A cure would keep the two findings, and carry over only the acknowledgement and the silence, on the operator's word that it was a renaming.

## Tests
`TestRenamingASwitchKeepsTheFindingOfItsLink` and `TestRenamingAPortKeepsTheFindingOfItsLink` are expected to fail. The first also demands that the saved place stays.
