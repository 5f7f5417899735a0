# Of two siblings that lost 80%, one got no finding

**Found** by CI's virtual run of `ports/siblings`. Two uplinks of a rack lost 80% for 3 s. One finding had both links' 5,400 trains, and the other link had none. Version 0.3.0 missed 5 of 48 such faults.

**Cause.** The search had both links, but with few traces it shared out the hits unevenly: 1.3 and 0.66 of each link's trains. Hits are then given out by how many probes each train lost, against a rate for each probe that was scaled by that share.
So the second link seemed to lose 53% of its probes, a train that had lost 80% could not be its own, and it kept only its 55 traced hits. A finding with under a quarter of its verdict's hits is never published.

**Fix.** A fault that harms nearly every train shows its rate in its hits, whatever its exposure.

**Test.** `TestAHeavyFaultKeepsItsShareWhenItsExposureIsOff`. In the same 12 timings of `ports/siblings`, 4 of 24 such faults went unreported before, and 1 after. That one was not traced: it passes when played by itself with `--debug`.

**Cost.** None seen.

**Wrong guess.** A new rule about total losses was [suspected first](last-check-of-places.md). And the two links alone, without the scenario's earlier faults, were named in 12 of 12 timings either way, so a smaller case hid the bug.
