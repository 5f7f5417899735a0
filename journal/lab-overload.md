# Overloading an agent for real

A receiver that overflows its own buffers looks exactly like network loss. To test that, the kernel has to drop from the
agent's ring, with the agent told nothing.

## Getting the flood to the ring

The ring listens on the fabric interface. What a namespace sends to its own address goes over the loopback, and misses it.
Sending the flood out and having the ToR turn it round would have put it through the host's link twice, into the fabric's
counts and the faults' dice. A `mirred` action on the loopback's ingress instead hands the datagrams to the fabric interface
as arrivals. That is the same on both fabrics, and works in a user namespace.

## Starving the agent

The agent is frozen in turns with SIGSTOP. A CPU quota would be closer to life, but needs a cgroup, which outlives a SIGKILL
of the lab and is not always there to be had.

| stalls | result |
|---|---|
| 700 ms, longer than the ring lasts with no flood at all (ec7ac1d) | Every overloaded host of `hosts/overload` was labelled `paused`. That is a fair reading of such a stall, so the event was a second kind of pause |
| Just long enough for 1,200-byte datagrams to overfill the ring by a third, 200 ms at least (8c96697) | All 7 were labelled `overload`. But hosts of a 6-agent fleet take more probes and have larger rings, and were `paused` again |
| 200 ms, with datagrams of up to 16,000 bytes as the ring's size demands | `overload` in both. Kept |

The lab reads the ring's size from the process's memory map, so it does not depend on a constant of the agent's. Below
about 2,000 datagrams a second the stalls grow again, up to 700 ms, and the label may be `paused`.

The lab cannot see the ring's drop counter: only the socket's owner can read it, and reading resets it. The evidence that the
ring overflowed is the agent's label, which it gives only when that counter moves. The scenarios demand it with `cause: overload`.
