# An uplink that lost 1% got only a list of four

**Found** by an independent test of the collectors, whose set-up it spoilt: six hosts, two tiers and `--max-mbit 10`. With four such fleets on two cores, 17 of 24 still had the list after 12 s.

**Wrong guess.** Traces are not believed at first on two tiers. But these switches answered from their ingress ports, and 60 simulated fleets of that shape and a low rate all named the link.

**Cause.** The spine stayed a rival, as a fault that picks just that rack's pairs of hosts. The link led by e²⁴. But the search also asks whether a lead rests on trains that nobody has confirmed, and took the highest count for the link and a count by pairs for the spine.
Those are the same trains. At a low rate there are few surveys, so a sibling uplink may not have been seen lately, and the link's highest count is then half as much again. That cost it up to e¹⁵⁰, and more the longer the fault lasted.
The same mistake had been fixed for hosts' links alone.

**Fix.** If the pairs that a switch would pick have no way into it but the link, doubts about their trains favour neither. Doubts about the pairs that were spared still count for the switch.

**Test.** `TestAnUplinkHasNoRivalThatPicksItsOwnPairs`. The same real fleets named the link in 8 of 8 runs.

**Cost.** None is known.
