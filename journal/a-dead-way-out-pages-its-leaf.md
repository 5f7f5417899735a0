# A host's dead way out also pages its leaf

**Found by** an independent test of hosts, on real agents. 0.5.0 has it too. **It is not fixed.**
A rack is one subnet, one host's way out drops everything, and the leaf keeps its entry for that host. The cable pages. Once the rack-mates' entries for the host fail, a second finding names the leaf.

**Likely cause.** The mates' kernels discard their probes for that host, and the mates vouch for them, while routed probes still arrive.

**A failed attempt.** The mates stopped reporting those visits as unanswered. That passed an engine test, but on real agents the leaf was named as before.
Their parts in the leader's tests still vouch for what is discarded, and so does `verify`'s burst: it lost a third of its probes towards that host. That is the next thing to try.
