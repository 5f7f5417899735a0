# Old hits kept a fault waiting under each new leader

**Found by** CI's `history` stage, which failed now and then.

## How it showed
`lab history --nodes 3 --faults 110 --seed 1` reported `missed`: a loss just before a restore was found after 20.6 s of service. In a run that passed it took 14.0 s.

## Cause
The present and the backlog took turns, one stretch of 6 s each and at least 100 ms apart, and the backlog went oldest first. A new leader reads the last reports again, and those held 30 merged hits of the day before, each in a stretch of its own. It took 6 s to get past them, and the leaders lasted 1 to 4 s. Hits that were neither the oldest nor the latest were never weighed.

## Fix
In a new leader's first 15 s, the backlog's turn goes on from stretch to stretch until it has earned the least rest, up to 20 of them. It takes none twice, so one that keeps asking to be weighed again holds up no other.

## Test
`TestOldHitsKeepNoFaultWaitingForANewLeader`. The recorded inputs of one of those leaders now give the finding 0.16 s after its first step.

## Cost
In those seconds, a small fleet's locator works up to 50 ms in each 200. A large one's first stretch earns the whole rest, as before.

## Attempts and wrong guesses
At first every leader did so. It then weighed spools while only some had come, and took the background for a fault in `TestBackgroundWithMostHostsCutOff`.

Three runs at once on six cores also gave `missed`, and one did not start. That was only starvation: a run needs three cores.
