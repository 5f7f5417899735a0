# Counters that are seconds old, and hosts that stand still

## Problem

A verdict came 2.1 s after a loss, on a reading of the counters that was at least 0.6 s newer than the loss. bnxt's firmware writes its counters once a second,
and a timer in the driver adds them up once a second. Its overflow could show after the verdict, and the cable was paged. A finding that opens within half a second would make that the rule.

The limit is plain: nothing can clear a host's own link before its counters have passed the loss. That is one reading where they are fresh, and 2 s where they are not.

## Which counters are fresh

| port | age | why |
|---|---|---|
| A software device with no driver statistics, such as TUN | 0 | The kernel counts as it drops |
| mlx5, ice, i40e, ixgbe | 0 | `ethtool -S` fetches them from the NIC. The agent does that once a second at most |
| igb, igc, e1000e | 0 | Reading the link does |
| All others | 2 s | Unknown is taken to be as slow as bnxt |

veth is among the others, though its counters are fresh. A list of exceptions would have held only the labs' devices, and then no test could play a late NIC.
The drivers were read in the source of Linux 6.1, and mlx5 in a later one. None was run.

## The receiver

A short train asks for a reading at the moment when one can cover it. The verdict waits for that reading, and questions and warnings do not.
I first thought of holding the ledger's clock back, as is done while a reading hangs. That would have delayed each question, and so each trace, by 2 s.

## The sender

Its NIC drops on the way out too, and counts that as late. The answer that vouches also carries the trace, so it cannot wait.

| option | |
|---|---|
| Answer "not yet", and be asked again | Not built. It fails safe, but doubles the messages for every loss on most NICs, and under heavy loss a hit would need two answers to get through |
| **Answer at once, say for how long that may be retracted, and retract** | No extra message unless the host drops. The receiver holds its verdict for 2.18 s in place of 2.1, or 3.18 s where the driver is read only once a second |

A retraction is sent four times, since its host is dropping packets. It is lost if the sender dies within those seconds. An answer's body is a CBOR array, which cannot grow,
so the terms went into bytes of its header that were unused. A receiver of 0.2.0 takes a retraction for the one window that it names.

## A faint overflow in `rx_dropped`

Waiting for the counter is not enough where it mixes overflows with harmless frames: the first reading that covers a loss may show one discard beside twenty missing probes.
I simulated 10 lost probes a second, with a counter that moves once a second. The table has the runs, of 1,000, in which more than three losses got a verdict before the device was blamed.

| other frames a second, and the counter's further lag | waiting for the counter | and holding a young episode for 3 s more |
|---|---|---|
| 0, none | 24 | 0 |
| 0, 1 s | 262 | 0 |
| 500, none or 1 s | 3 | 0 |

Only an episode with over three short trains and some discard is held. A real fault then pages up to 3 s later, on a host with stray frames and an unlisted driver.

ena's allowance counters count packets that were only held up, and rise on any busy instance. Each rise used to blind the host. They now go through the same weighing,
on the way out against the number of questions about missing probes.

## Standing still

A pause did not blind a receiver, because the kernel fills the ring meanwhile. In a live migration the kernel stops too, and the cable got "100% lost".
Blinding for every pause would throw away what a merely starved agent has heard, and pauses begin at 250 ms, while 50 ms of total loss can make a finding.
But the kernel stamps what it receives. So a host is blind for any 50 ms with neither a tick nor an arrival, unless it had heard nobody for a second before:
a host behind a dead cable must stay fit to say so.

Left open: a guest whose clock stops with it. Its peers' stamps then all jump ahead, but so they do when a delay on its own link ends.

## Smaller ones

- Probes longer than a host's MTU are that host's loss, whatever its counters say, and get the cause `small_mtu`.
- An XDP program that is attached by a BPF link is not announced, and a device without a qdisc was read only after an announcement. It is now read every 5 s too.
- "Cannot read the drop counters" after a long pause: the wait for a reading was counted from before the pause.
