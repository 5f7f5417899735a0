# Why `onset` cannot always be within 50 ms of the switch-on

**Found by** the project's own measurements: at 0.03%, 68.5% of 200 simulated faults had `onset` within 50 ms of the moment that the fault was switched on.

A fault shows nothing until it takes a probe. If it loses a share p of r probes/s, that comes after an exponential wait with a mean of 1/(p·r). The wait has no memory, so later losses say nothing about it.
Any estimate is right only if the wait falls in a window of 100 ms, and the best such window is the first, which holds 1 − e^(−0.1·p·r) of all waits.

| probes/s on the port | mean wait at 0.03% | best share within 50 ms |
|---|---|---|
| 36,000, the default | 93 ms | 66% |
| 72,000 | 46 ms | 88% |
| 154,000 | 22 ms | 99% |

No rate gives 100%. The product is at the bound, within the error of 200 faults. Tests do not help, since they begin only after the first loss.
99% takes over four times the default rate on every port, always. The `precise` profile sends 240,000, and the default exists to keep rates down.

So nothing was changed. `first_loss` times the first lost probe, and `onset_earliest` is a 99% bound on the switch-on. `TestOnsetIsWithin50msOfTheSwitchOn` is expected to fail, and does for 4 of its 12 faults.
