# Renaming a switch split a lasting fault's finding

Found by an independent test of the operator's tools, on real agents.

## How it showed
A port lost 1% throughout. A load renamed the switch at its far end. The finding closed and resolved, and a second one paged, without the acknowledgement.

## Cause
A cable goes by the names of both of its ends, so the finding had lost its place, and was [displaced](loads-rewrote-findings.md).

## Fix
An open finding follows a cable that has kept one end and both of its ports' names, if the name at its other end has left the topology. A closed one still says what it said.

## Test
`TestRenamingASwitchKeepsTheFindingOfItsLink`.

## Cost
A switch that is replaced by one of another name, on the same ports, while a finding is open, has that finding's name too. A port with a new name cannot be told from a cable that was moved, so that still gives a second finding: `TestRenamingAPortKeepsTheFindingOfItsLink` is expected to fail. So does renaming both ends in one load.
