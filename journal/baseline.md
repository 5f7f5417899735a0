# The baseline

The tag `baseline` is commit b6626ca64192137b296d18dc4e322fb3f56f000a. It is the first that names every one of 60 or more floor faults in full, with the leader killed,
and whose demo and scorer tests pass.

    dropsight lab run scenarios/large/one-at-a-time.yaml

64 agents in two clusters, 16-way ECMP, clocks up to 30 s apart, on 4 cores of a 32-core AMD EPYC VM. One run.

| figure | value |
|---|---|
| Faults of 0.03% for 2 s, named in full | 64 of 64 |
| Switch-on to saved finding | median 2.7 s, slowest 4.8 s |
| Worst error of `first_loss` | 2.6 ms |
| False blames; reports lost or repeated | 0; 0 of 1,726 |
| Median agent, at about 84,000 probes/s | 1.18% of a core, 24.7 MB |

## Why not main-job.yaml

That scenario came first, and runs the same 64 faults four to eight at a time. Up to the baseline it never passed: 58, 62, 63, 63, 61 and 63 of 64 as the locator improved, with no false blame.
Its seed starts two faults on consecutive links 240 ms apart. In one run the first two probes that the upper link dropped had also crossed the lower one, so nothing that a host can see says whose they were,
and `first_loss` went to the wrong fault. The scenario is unchanged and its results are in the measurements. The one beside it separates the faults in time and is otherwise the same.

The tag therefore comes late, after the work on the agent's cost. [Train and tick](train-and-tick.md) and [send and receive](send-and-receive.md) have the figures from before that.
