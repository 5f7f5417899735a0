# A few flips were listed on the path that routes had just moved to

**Found by** CI's `random` stage, in run 162 of seed 2401. It was that batch's one wrong place in 320 runs.

**How it showed.** A port flipped bits while a dead cable came back. The four trains of the 0.1 s before that got a finding of their own, whose list had the returning cable and not the port.

**Cause.** They were traced after routes had moved, so they seemed to share only their receiver's link, which the search proposed. The last check covered only loss.

**Fix.** While routes are unsettled, a place that rests on a few flips of one moment lists all of their ways (`finding/moment.go`).
**Test:** `TestFlipsOfOneMomentListAllTheirWaysWhileRoutesMove`.

**Failed attempt.** The usual test for unsettled routes asks only about the place and the links that most traces share. That was a host's link here, so it said no. The rule now asks about every switch on their ways.

**Open.** Those flips still get a second finding. Flips too few for a verdict still give only their traced path.
