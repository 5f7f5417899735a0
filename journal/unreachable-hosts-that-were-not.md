# `unreachable` gave hosts that reached each other

**Found by** CI's `virtual` stage (`hard/siblings-one-after-another` on 7860831f), and by run 108 of seed 189473357.

## A link that drops only long packets
**Cause.** The finding's `by_size` went off, which it does at a mean loss of over 80%. By reading, that rate came from a verdict on a short stretch, whose few trains passed for all that crossed the link.

**Fix.** A verdict on long trains never takes its rate from the trains alone, and total loss of which nine trains in ten are long is by size at any rate. The scenario passes on 7860831f with the fix.
**Test:** `TestLossOfOnlyLongTrainsCutsNobodyOffAtAnyRate`.

## A switch that discards some pairs
**Cause**, from the run's story. A cable elsewhere flapped for 50 ms. Its trains had no finding, and may have crossed the switch, so they joined the black hole's. One train made a pair unreachable, and enough pairs made a rack so.

**Fix.** At a switch, a pair that lost at most four trains, and under an eighth of what its usual pair did, is not given (`finding/bystanders.go`). That run was not replayed.
**Test:** `TestASwitchThatPicksPairsCutsOffNoPairThatLostATrainOrTwo`. **Cost:** a pair that is seldom probed is given a little later.
