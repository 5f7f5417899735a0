# A new leader's test named a healthy link

**Found** by CI, in a real run of `main-job`, once. The leader was killed at 16.0 s, with several floor faults on. At 19.5 s a test named a healthy uplink as `harm`. It became a critical `loss` with 13 hits, and stayed.

**Cause,** from the run's truth log. A link two hops further on lost probes from 17.0 to 19.0 s, and the link before from 19.0 s. Until then the tests had lost probes on only four five-tuples, all across both the healthy link and the first fault.
None was lost across that fault alone, so it seems that the new leader had no survey for such a control. The last round's losses were the second fault's.
So one neighbour was found clean only after its fault, and the other only before. One link explained everything, and a second fault costs e¹². The first fault had a dozen warnings that avoided the named link, but a test went by its own counts alone.

**Fix.** `loop/warned.go`. If another link of the harmed witnesses has warnings that the explanation does not account for, and no controls between those clear it, the suspect must also win without the rows that cross it. That goes for the two such links that account for most losses.

**Test.** `TestALinkIsNotNamedForTwoNeighboursThatFailInTurn` has that run's shape. The healthy link was named on 3 of 48 fleets before, and on none after. A smaller fabric with those faults did not show it in 16 virtual timings.

**Cost.** In 800 plays of three neighbouring floor faults, tests named 1 healthy link before and none after. Of 600 faults at each density of surveys, they named 295, 481, 578 and 592 before, from the sparsest on, and 277, 477, 578 and 592 after. The rest are left to the search.

**Failed attempts.** Setting aside all such links: beside a storm every link is one, and a fault of `hard/floor-faults-beside-a-storm` went unreported. And making such a link cheaper as a rival. The greedy search for rivals did not always find the pair, and the test above still failed.

**Wrong guess.** Two changes that let a new leader name links sooner were suspected first. The cause needs neither.
