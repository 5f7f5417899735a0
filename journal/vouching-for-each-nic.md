# Vouching for each NIC, and other trouble of hosts

Four ways in which a host's trouble hid a link's fault or named a link, and three that stay.

## One NIC's trouble blinded them all

A host with one of two NICs down gave no evidence on the other, for as long as that lasted. A span of trouble now has the address that it concerns, and each verdict asks about its own (`unvouched.Log.Of`).
The monitor says which addresses lie above the device that dropped or went down, and which are behind a silent gateway.

A log for each address was the other option. Most trouble is the whole host's, though, and would have been written to every log. With one log, a caller that names no address gets the cautious answer.

On real agents, with one NIC's carrier down, 0.1% loss on the other is named. Test: `TestEachNICVouchesByItself`.
Still the whole host's are the ring, pauses, routes that flap, probes held in a qdisc, a cloud's limits on the way out, and sends whose stamps are missing. An address on `lo` or on a bond has several NICs, and one's trouble is that address's.

## A leg that is dead from the start

It [looks like a wrong subnet](leg-dead-from-the-start.md), and no evidence on the host tells them apart. But the two directions differ:

- What the host sends to that gateway is discarded by its own kernel, either way. It never counts.
- What peers send down that leg is really lost. A misaddressed leg has no routing session, so nothing is sent down it, unless the route is static.

So while visits are still answered over another leg, the host vouches for what it misses, and has itself listed beside the link.
On real agents, a dead leg gave `host_route` and a page for the link towards the host, with the host beside it. A leg with a wrong gateway and no route towards it gave no link finding.
Vouching in both directions would have paged for that one. Test: `TestALegThatIsDeadFromTheStartGivesEvidence`.

## A busy host behind a nearly dead port

With few arrivals, [every wait for a CPU looks like a standstill](busy-host-behind-a-dead-port.md), and each excused all loss within 2 s. I looked for a sign that the kernel had run: the run queue's clock and a timer's count of expiries both go on through a stopped virtual machine.

No such sign is needed. Standstills that take under half of the time cannot lose three quarters of the probes. If that many are missing, and three quarters of the host's own visits go unanswered too, brief standstills excuse nothing.
Either count alone would not do: acks are also missing when most peers are dead, and the gaps of a past outage come to light for a minute. The host keeps its `paused` label. Test: `TestABusyHostReportsANearlyTotalLoss`.

## A kernel that is short of CPU while its agent runs

[Earlier](slow-hosts-named-an-uplink.md) this was held to be undecidable, since the stamps are those of a link that pauses. That is true of the host's own link only.
If nothing came from any peer while a train waited, the place is on every path: the host or its link. Such a train is now no hit. After eight such lulls in a row, the host reports `unlocated`, which says just that (`ledger/lulls.go`).

Where probes are few, lulls are usual. They explain nothing if they took a quarter of the second before. I first forgot the time before the first probe, and a test of a lone reordered probe caught that.
Test: `TestAKernelThatWaitsWhileItsAgentRunsGivesNoDelay`. It was not tried on a really starved kernel.

If only some of a NIC's queues are starved, other trains keep coming, and the stamps are those of a slow uplink. The threads that would show it are hidden from the agent by `ProtectProc`. The leader lists the hosts' links if most siblings are slow too.

## Left

| case | why |
|---|---|
| A policer changes one DSCP bit of a probe or two, to a standard code point | The packet is the same, bit for bit, as after a flip. Policers favour a train's end, but so does one flip in each train's length, and every flip must be reported. Holding such a change until a second comes fails in a large fleet, where one receiver seldom gets two. Only the leader sees enough of them, so the cure is in grading: a finding with no other flips should not page |
| NICs with lagging counters drop probes on two hosts of a rack, and both die within 3 s | The counters that would decide it are never read. The agents already mark those hits unconfirmed. The locator heeds that for one sender only |
| A virtual machine's clock stops for under 60 ms, or it has one peer | The jump in one peer's stamps is that of a delay which ends by dropping its queue. The host is listed beside its link |

## A second look at two of those

- **Two hosts that die.** That is [fixed](two-failing-nics.md).
- **The policer.** The cure in grading would break the promise that corruption is `critical`, for a real flip of that bit too. It was not made. `TestAPolicersMarkOnATrainsLastProbeIsNoFlip` is expected to fail.

## A third look

| case | attempt |
|---|---|
| A permanent entry for a virtual address goes stale | Fixed. When all visits are lost, the agent [calls](past-the-neighbour-table.md) by that entry and by the router that delivers. If only the latter is answered, it is the host's trouble. Without the first call, a filter on the probes' ports would pass for that. Test: `TestCallsTellAStaleVirtualAddressFromItsLink` |
| No `small_mtu` if all hosts are small | Fixed. An agent says so every 5 s, whether or not it misses a probe. A fleet whose `--mtu` is too high gets a warning for each host |
| The policer | Excusing a standard code point on a train's last probes passed that test and the wire's tests of flips. But it drops every real flip of that kind, for good, so it was undone. The two packets are the same, and either a flip goes unreported or a mark is reported |
| A starved queue; a virtual machine that stops for under 60 ms | No code was tried. Their tests play the very arrivals that a slow or a blinking link gives, so the engine cannot tell them apart without a new source of evidence |
