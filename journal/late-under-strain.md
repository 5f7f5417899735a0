# Late findings under strain: not fixed

**Found by** the project's own measurements. At 4,000 hosts and a background of 1e-4, faults come late or never, and the leader takes 8 GB. Where leaders change every few seconds, findings take up to 30 s.

A new leader weighs nothing until the agents have checked in, which takes up to 5 s, so a run of shorter terms gives no finding until it ends. A shorter wait was [tried before](handing-over.md), and blamed healthy places.
A cure would hand the tallies and the half-done weighing from leader to leader, which is a new stored format.

The large noisy fleet was not run again. [Standing faults](standing-faults-fill-the-leader.md) now cost less, but its time goes to laying traces, which that does not touch.

`TestAFaultIsNamedInTimeWhileLeadersKeepChanging` is expected to fail: with 20 s of terms of 0.4 s, a floor fault is named after 20.6 s.
