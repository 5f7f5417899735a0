# `probe` left its last losses unaccounted for

**Found** by an independent test of the clients. Over a path that lost 1% one way, a run of one second called 84 of about 548 dropped probes lost, and took 10 s longer. Version 0.3.0 counted them all.

**Cause.** A receiver [waits until the sender has outlived its chance to retract](late-counters.md), and asks it again. A host whose own inbound way was clean had nothing left to judge, so it stopped a second after the last probe and never answered.

**Fix.** Each host goes on answering until the other has said that it is done too.

**Wrong guess.** CI had shown this once already: `TestABridgeHidesNoLoss` took 8 s longer, with 107 losses unknown. That was put down to the kernel's lock on links. The test asks for only half of its losses, so it mostly passed.

**Test.** `TestTheLastLossesOfARunCount`. **Cost:** none.
