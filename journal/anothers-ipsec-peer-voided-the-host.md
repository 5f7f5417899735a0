# Another program's dead IPsec peer voided all that a host sent

**Found by** an independent test of the agent beside other programs. Each host of a rack kept sending to a dead IPsec peer, under a policy that no probe matched.
One of the leaf's uplinks then dropped everything for 40 s. It got only a list of two, or healthy links were named, and each host had `doubtful_loss` of over 80%.

**Cause.** The kernel counts IPsec's discards for all programs together. While that count rose, every train that was lost whole was in doubt, and each took its time
out of the address's tally. A trace could clear an unanswered visit, but not a train that its receiver asked about. So the locator was left with little of the rack's traffic, and that skewed.

**Fix.** The agent now finds out whose packets they were. For a minute after the count has risen it has its sends stamped, as it does beside a qdisc that drops.
The kernel stamps a send as it enters a device, before the call returns, and one that IPsec discards never gets there.
So the doubt covers only the peers of sends without that stamp, and nobody if there are none. The same run now names the uplink and nothing else, with no `doubtful_loss`.

| option | result |
|---|---|
| Let a trace clear each train, as it does a visit | Not built. A dead uplink loses far more trains than switches answer traces |
| Clear a peer that acknowledges other trains | Not built. A policy can select by port |
| **Stamps** | Chosen. They cost one more system call a send while IPsec discards anything |

**Tests.** `TestIPsecsDiscardsConcernOnlyThePeersOfSendsThatReachedNoDevice` has a real policy, and `TestIPsecLeavesOnlyItsPeersTrainsInDoubt` the verdicts.

**Left.** All peers are in doubt for the one reading before the stamps are on, behind an ifb, and if over 16 peers' sends have no stamp.
A send that waits for ARP has none either, so a dead link to the gateway is still only `doubtful_loss` once the kernel has given the gateway up.
