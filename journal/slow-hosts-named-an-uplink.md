# Hosts that were held up together got their rack's link named

**Found** by simulating the known issue `starved-hosts` at the leader: 30 ms of delay at one host, a rack or a pod, on all or some five-tuples, in either direction. One host never gave a link a finding. A rack or a pod did in 7 of 54 runs.

**Cause.** Such hosts' trains are late over every uplink of their rack. The search can fit that as a fault on each uplink. A list of them was already held back, since it may be the hosts, but a link that stood alone was trusted.

**Fix.** A link of delay is listed with its hosts' own links and its slow siblings, if over half of its siblings have at least a quarter as many late trains. It is still reported, since uplinks that are all slow look the same.

**Test.** `TestHostsThatAreHeldUpTogetherAreListedWithAnyLink`, and `TestASlowLinkKeepsItsNameBesideOneSlowSibling` for the other side.

**Cost.** A link that is really slow is only listed if most of its siblings are too.

**Still open.** The agent still reports those trains. A kernel that puts off its packets gives it the very same stamps and ticks as a link that pauses, so no rule on them can tell the two apart. The host's scheduler statistics or a NIC's timestamps might, and were not tried.
If few trains are late, they can all take one uplink by chance, which is then named. A kernel that holds up all trains is [now told apart](vouching-for-each-nic.md).
