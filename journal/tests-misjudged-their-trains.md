# Tests took their trains to be of the fleet's mean length

**State: open, with [a patch](patches/test-trains.patch).** With the patch, `TestAFloorFaultOnFullSizePacketsAlonePagesInTime` gets only a warning, where its seed now pages in time.
That case is a known issue, but its expected failure is another one, and the cause of the change is untraced. The rest of this entry describes the patch.

**Found** in the tapes of CI's `standing` stage, while looking for its chance failures.

**How it showed.** A test of a true floor fault said "too faint" in its first round in most runs, and in all eight rounds in
3 runs of 38. The search then named the fault, 2 s later. A fault whose alarm comes late meets only one round.
Fifteen short trains of 870 gave odds of 0.3 against a harmless link, where 6 are needed and about 10 are right.

**Cause.** All of the loop's rates are for trains of the fleet's mean length, and it took each train of a test for one of those.
In that stage the routine trains have 116 probes and the played tests' have 64, so a floor fault read as 0.55 of the floor.
Real hosts differ too, since the planner gives them trains of 32 to 128 probes. With trains four times the mean,
the rig named a link that loses 0.005% in 8 fleets of 8.

**Fix.** `usualTrains` turns each count into trains of the mean length, by the probes that it has.

| `standing`, 13 runs each, side by side under load | before | after |
|---|---|---|
| Floor faults named, of 156 | 156 | 156 |
| Each run's median time to a name | 0.85 to 1.7 s | 0.48 to 1.1 s |
| Each run's longest | 1.6 to 3.6 s | 0.9 to 2.4 s |

Eight of those runs had seed 1, and five had the seeds 902 to 906. The stage's known miss did not come with either build,
so this is a likely cause of it and not a proven one.

**Tests.** `TestAFloorFaultIsNamedByHostsWithShortTrains` and `TestAHarmlessLinkIsNotNamedByHostsWithLongTrains`. **Cost:** none.
