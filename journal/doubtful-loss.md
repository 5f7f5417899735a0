# Doubtful loss, a third kind of evidence

## Problem

An agent either vouched for a loss or voided it. Each fix for a host that paged its link made some host hide real loss, and the other way round.
Six known issues had that cause, each with a test that was expected to fail.

## Decision

A loss that the host can neither vouch for nor explain is counted, and reported as the host's `doubtful_loss` with a rate. It never becomes a hit.
Saying less is not enough, though, so each doubt also has a way to get new evidence that ends it.

| doubt | what is doubtful | what ends the doubt | before | after |
|---|---|---|---|---|
| IPsec discards somebody's packets | Only whole trains, since a policy takes whole sends | A trace of the same five-tuple is answered while the counter goes on rising | The link paged. In two real namespaces, a policy of 1 s gave 2,304 vouched losses | None, and `doubtful_loss` |
| Routes change too fast to be read | Only whole trains | Six visits to the peer are lost in a row, for 4 s and through a reading | A black hole for one peer was never reported | `doubtful_loss` at first, and then the link |
| The host has no way out, so it cannot ask senders | Parts of trains that arrive | Nothing | No word of the loss | `doubtful_loss` with its rate |
| A qdisc that splits trains drops somebody's packets | It stays `send_drops` | The first missing probe turns on a send for each probe, and the kernel's stamps then decide | All loss on the way out was void | Of about 200 probes lost in the fabric, over 100 are vouched for |

The stop of a virtual machine needed no third kind. Its sign is the same jump in two peers' clocks, with trains missing and none that comes late.
That is as telling at 20 ms as at 60 ms, so the threshold fell.

## Options

| option | result |
|---|---|
| A flag on hits, which the locator weighs less | Not built. A collector of the last release would ignore the flag, and page the link |
| A rate on the finding for the trouble itself, such as `host_route` | Not built. A host that can send nothing would have read "0.5% lost" |
| Void all loss while the IPsec counter rises | [Rejected before](neighbours-entries-for-the-host.md): one dead peer of another program would blind the host. The trace tells the two apart |
| Look up the IPsec policies for each peer | Not built. That needs `CAP_NET_ADMIN` |
| A send for each probe whenever such a qdisc drops | [Single packets took 7 to 8% of a core](harmless-to-the-server.md), against 2%. Waiting for a lost probe costs the first seconds of a fault, and nothing on a healthy path. The CPU was not measured again |
| Count probes at the agent for the rate | Verdicts come 2 s late, so the counts would be of another time. The agent gives its probes a second, and the collector divides by the time between the first and the last loss |

## Wrong guesses

- The engine's test of IPsec lost the probes, but answered their traces. No kernel does that, and as written it is now the test that others' discards hide no black hole.
- The first run in real namespaces showed no gain at all. The counter was read through `/proc/thread-self`, on a thread in another namespace. The file is now opened once.
- An answer about one train also vouches for the trains before it. That would have let doubtful trains through, so it is off while whole trains are in doubt.
- The lower threshold for a stop let a stream that had been idle for 20 s agree with any jump, even with none of its own. A healthy host got `paused` in a test of `pause` and `resume` on real routers.
  That run kept no detail, so a true stall is not ruled out. A witness must now show a jump beyond its own drift.

## Left

- `starved-queue`. Delay on one in four five-tuples into a host is what a slow ECMP leg gives too, and the agent does not note which queue a packet came by.
  Neither that sign nor steal time was tried.
- A doubtful rate has no range, and sums both directions if both are in doubt. A question that is asked twice is counted twice.
- One gateway that has never answered can still hide a fault on another NIC.
