# A weight that fell made background loss page

**Found by** CI's `random` stage, in run 191 of seed 2401 on 7860831f.

**How it showed.** A warning of 0.01% on a noisy link became a critical 0.053% within 0.2 s, with the same hits.

**Cause.** The link's weight had just been set to 0.086. It rose again to 0.25 and 0.59 within 6 s. Rates are hits over loads, and a weight that has just stepped rests on a few surveys. Why it fell was not traced.

**Fix.** For 30 s after a link's share falls, faint loss across it is graded as if it still had an even share, and `loss_rate_low` is widened to match (`exposure/shrunk.go`). Replayed on 7860831f with the fix, the run passes.

**Test:** `TestAWeightThatHasJustFallenIsInDoubt` covers the factor. Only the replay covers the grading.

**Cost.** A floor fault on a link whose share really has just fallen pages by its test, or some seconds later.

**Failed attempt.** The first version averaged the factor over all of the verdict's hits. Half of them were the baseline's and had not surely crossed the link, so it came to 0.5 in place of 0.16, and the run still paged.
