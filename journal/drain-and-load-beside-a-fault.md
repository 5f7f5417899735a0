# A drain and a load beside a known fault opened a second finding

Found by an independent test of the fix for [loads](loads-rewrote-findings.md), on real agents.

## How it showed
Beside a known black hole, a cable elsewhere was drained, and a topology without it loaded 0.3 s later. A second, critical `unlocated` finding opened, in 4 of 4 runs.

## Cause
The hits of the last seconds before a load are in no finding yet, and the new topology cannot place those that pass a changed switch. They joined a known finding only if their trace, laid on the new topology, crossed it.
A whole train is traced after the drain has rehashed it. And where the removed cable led to the fault, no way in the new topology crosses that at all.

## Fix
A whole train joins a black hole that it may have crossed, whatever its trace. Any such hit also joins a like finding that already has unplaced hits from its sender's rack and to its receiver's, which the former leader put there.

A simulated fleet then showed a wrong list beside a lossy link. A trace that only the last switch had answered passed for proof of the one way that was left. A trace now counts only if it rules out some link.

## Wrong guess
That the untraced route was enough. It mends the case that was reported, but not a cable that led to the fault.

## Test
`TestADrainAndALoadBesideAFaultOpenNoOtherFinding`. On Linux routers, three different cables were removed beside a black hole, and each run kept one finding.

## Cost
A second fault of the same sort that lasts only for the seconds before a load, on a changed cable and between the same racks, is counted in the known finding.
