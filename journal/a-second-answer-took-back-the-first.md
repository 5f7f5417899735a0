# A second answer took back the first

**Found** in runs of `1000-agents`. [That entry](a-thousand-on-one-machine.md) has the numbers: of about 3,800 traced hits,
over 500 were given up as unsure, so `first_loss` came 50 to 500 ms late.

**Cause.** A sender whose NIC counts late vouches ahead of its counters, and the receiver asks again 2 s later to learn that it is alive.
That question names no missing probes, so the sender took it for one about delay. If its tick had been late just after the train, it answered `Unsure`,
and the receiver put that in place of `Left`.

**Fix.** A later answer about a window can only take the first back. It does so if it says `Dropped`, or if the sender has restarted and forgotten the window.
The fix is in the receiver, so it also holds beside older senders. No message changes its format.

**The obvious cure alone gave a wrong answer.** The stalled sender also turned `Dropped` into `Unsure`. A receiver that only kept the first word then
reported the NIC's own drops as loss whenever the retraction was lost too: 3 of 3 in the test. So a stall now weakens only `Left`.

**Test.** `TestASecondAnswerCanOnlyRetract` has a sender with counters 2 s late, whose ticks are all late. Before the fix, 0 of 3 real losses were reported.

**Left as it was.** If all four copies of a retraction are lost, only the one window of a stream that is asked about again learns of the drop.
