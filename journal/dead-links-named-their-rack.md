# Two dead links had their rack's switch named too

**Found** by a developer, in 1 of 24 virtual timings of `ports/siblings`. Two of the four links to a rack were dead and named. A third finding said that the rack's switch discarded traffic.

**Cause.** The inquiry had drawn eleven five-tuples for one pair of hosts, and by chance each took a dead link. A pair that loses all of so many rules out the links on a small part of its paths, so a switch that picks pairs explained those better.

**Fix.** Such a switch is doubted unless three of its five-tuples cannot have crossed a dead link of the same inquiry.

**Test.** `TestARackIsNotBlamedForThePairsThatItsDeadLinksCutOff` failed on 2 of its 30 fleets. In the timing that showed it, the new doubt applies and the run passes.

**Cost.** A switch that does pick hosts behind a dead link is left to the search while traces get no answers.

**Wrong guess.** The search was suspected, as for [floor faults on one switch](three-ports-named-their-switch.md).
