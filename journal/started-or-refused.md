# What an agent told systemd

**Found by** an independent test of the operator's tools, and a review of what this journal admits. An agent that the collectors refused counted as started after 10 s. One that was upgraded while cut off never did, and was killed every 45 s.

**Cause.** The excuse for a host that reboots while cut off ran on a timer, whatever the collectors said. It held only for the very program that had worked before.

**Fix.** A refusal ends the excuse. A new program with proven settings fails once, which stops a roll-out, and is excused from its second try.

**Test.** `TestARefusalEndsTheExcuse`, `TestAnUpgradeWhileCutOffFailsOnlyOnce`.

**Cost.** One more small file. The digest of 0.3 does not tell program from settings, so until the new version has once been ready, a second try with wrong collectors is excused too.

**Wrong turns.** Leaving the program out of the digest would let a release that cannot talk to the collectors roll out to the whole fleet.
