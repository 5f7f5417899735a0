# Hosts with different ports or keys passed for a black hole

**Found by** an independent test of the agent. With an agent cut off from the collectors, another `--probe-port` or `rotate-key --force` paged its cable as "100% lost".

**Cause.** A visit counts as lost if its peer was listening and never heard of it. The peer was listening, but on another port or for another key, and its tallies did not say so.

**Fix.** A channel is a digest of the first port and a key. An unanswered visit names its channel, and a tally says when each was open. A visit is lost only if the peer had that channel for all of the time in question.

**Test.** `TestEvidenceSaysOnWhichChannelItWasMade`, `TestAnUnansweredVisitIsLostOnlyIfThePeerCouldHaveReadIt`.

**Cost.** About 35 bytes in each tally. Agents up to 0.3 state no channel and are judged as before, so change the port or force a rotation only once they are upgraded.

**Wrong turns.** Having the stale agent take its word back when it returns cannot work: its reports may have been sent, and never change.

**A review of the fix** pointed out that two ranges of ports can overlap. Some trains then arrive, and the rest passed for losses that both hosts vouched for. A packet whose two ports are off by the same amount is now a stray (`TestProbesOfAnOverlappingRangeOfPortsAreStrays`).

It also found that an agent which went back to 0.3 kept its last channels for ever, so no visit to it counted as lost (`TestAnAgentThatStopsStatingChannelsIsTakenToAgree`).
