# `probe` called the fabric's losses a host's drops

**Found** by repeating the unit tests beside busy loops. The tests of `probe` were the only ones that failed so.

**How it showed.** A router dropped every probe over 1,400 bytes, and `probe` said "lost 0, dropped by a host 132", with
no host's trouble below it. A dead five-tuple and single random losses went the same way. The run never counted as clean.

**Cause.** A receiver that neither runs nor hears anything for 40 ms may have stood still, as in a live migration. It
then vouches for no train that went missing in the 2 s before, and counts those as the host's. An agent reports such
standstills only once they go on for 8 s, so a brief one had no label. The tests meet this often, since one process holds
both hosts: when it waits for a CPU, neither hears the other.

**Fix.** If the receiver may have stood still, and no host knows of any drop, `probe` counts those probes as unaccounted
for. It lists the receiver as `paused`, with how long it was held up.
The tests' process also runs ahead of other packages' tests now, as the lab's agents do.

| failures, on four busy cores | before | with the new answer | and with priority |
|---|---|---|---|
| `TestAFiveTupleThatIsDeadFromTheStartIsNotClean` | 7 of 30 | 0 of 45 | |
| `TestLossAndFlipsMatchTheRoutersCounters` | 1 of 30 | 0 of 45 | |
| `TestAnMTUHoleBothWays`, beside 8 busy loops | | 1 of 27 | 0 of 27 |
| `TestSendsThatIPsecDiscardsAreNotLoss`, likewise | | 4 of 27 | 0 of 27 |

In half of the first column's runs, and two thirds of the second's, the process was also stopped for half of the time.

**Test.** `TestWhatAHostMissedWhileItStoodStillIsNotItsDrop`.

**Wrong guess.** That the garbage collector's pauses held up both hosts together. Without it, 10 of 54 runs failed.

**Left.** Priority does not help where the whole machine stands still. Stopped for 20 ms at a time on average, the last
two tests fail in every run, because they need trains that were lost whole to be judged. `probe` then says that it
cannot tell. Judging them would take a rule that no train comes 2 s late, which the agent has only for parts of trains.
