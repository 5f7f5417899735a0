# A brief fault or a trickle, and how sure the rate is

## Which pages
0.03% for 2 s must page, and a steady 0.005% must not. An unlucky floor fault and a lucky stretch of a trickle both give about 14 hits, so only what follows tells them apart.

The first rule paged if the finding got no hit for 4 s. On a noisy fabric a lone hit is not given to a finding, so a trickle seemed to have ended.
Now the hits through the link are counted for 3 to 8 s, whoever has them. In simulation at a background of 3e-5, 2 of 48 trickles of 0.005 and 0.008% paged before, and none after.
All 21 faults of 0.016% for 2 s that were named paged.

## The range of `loss_rate`
In 49 recorded random runs it held the true rate for 134 of 147 findings. Few misses were chance:

| cause | error | now |
|---|---|---|
| A heavy fault's hits were in the estimate, or had since gone to their own finding | 7, 12 and 400 times | Contested hits are left out, and an estimate does not outrank the hits that are left |
| Short trains that a 5% fault spared were not counted | about 5% | They are allowed for |
| Two heavy faults in series | 7 to 43% | Not cured. The least error allowed for is 6%, not 2% |
