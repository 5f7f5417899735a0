# Reordering on a noisy link paged as loss (open)

**Found by** CI's `random` stage, in run 34, once other fixes had given it a new timing.

## How it showed
A host's link had background loss, and held back 0.03% of its probes by 500 ms for 2 s. It got a critical finding of loss, at 0.019% and dated from 5 s before the reordering. Its reported losses come to about a tenth of that rate.
That scenario pages in 3 of 10 timings, in 2 of 10 on 91543ef, and in 0 of 10 without the reordering.

## Cause
The debug log shows that a test named the link during the reordering; a test takes late probes for lost. The rest is from reading. `conclude` turns a tested `harm` into loss at the test's rate once most of its warnings are final,
and the background's losses on that link are final. `mayBeLate` should hold that back, and did not.

## Not fixed
No fix was built. Asking that the reported losses bear out the test's rate was dropped on paper: the tested span begins at its first warning, which can be the background's, so real brief faults would fall short too.

## Test
`TestRandom/all` is expected to fail in that run, as `wrong-severity`.
