# A cable that was lossy both ways had one port in no finding

**Found by** an independent test on Linux routers. With 1% lost each way, one direction was only listed. If the cable had been down 5 s before, the other was in no finding at all.

**Cause.** The search keeps a switch as a rival, whatever the counts say, if like faults at it carry 40% of its traffic. In a pod of two racks, the two directions of one cable carry half.
So the direction that leads out of the switch had the switch on its list. After a route change any earlier finding may account for a later one, and through the switch that list covered every hit of the other direction, which was never published.

The report blamed the veto, and the test's doubt that the switch picks pairs of hosts. That doubt is real: the test names neither link in its eight rounds. But the search had both right, and needed only the one rule changed.

**Fix.** The two directions of one cable do not make their switch a rival by themselves. They still do together with a third fault, and the counts and the veto still try the switch.

**Test.** `TestBothDirectionsOfALossyCableAreNamed`. In virtual time the two cases passed in 10 of 10 timings, against 1 of 8. Both scripts passed in one run each, and the second had both ports after about 4 s.

**Left.** A finding that another's list covers is still never published, and its link is not added to that list.
