# Without a topology, a fault seemed to begin with its first loss

**Found** by an independent test of a storage fleet's trial. `onset_earliest`, the 99% bound on the switch-on, equalled `first_loss`.

**Cause.** The bound comes from the pace of hits, which only a verdict gave. Without a topology there are no verdicts, and a missing pace gave a lead of zero.

**Fix.** A finding without a place or a verdict takes its pace from its own hits.

**Test.** `TestWithoutATopologyAFaultBeginsBeforeItsFirstLoss`.

**Limits.** Without a topology nothing tells background loss from a fault's, so on a noisy fabric both times are those of the first loss of any kind. A finding with one hit still has no lead.
