# Without a topology, `between` waited 25 s and said `too_recent`

**Found** by an independent test of the manual.

**Cause.** The history waits for the rates of links, and none are measured without a topology. So nothing was ever recorded.

**Fix.** It does not wait for them there.

**A wrong guess.** An earlier change stopped `between` from awaiting traces across made-up links. The script that showed the bug failed just as before.

**Test.** `TestBetweenSaysThatThereIsNoTopology`.
