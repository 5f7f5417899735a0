# The Linux fabric: getting the truth out of the kernel

The scorer needs every harmed packet and the true route of any five-tuple. The kernel was not built to tell either.

## Routes
The first version asked each switch with `RTM_GETROUTE`, giving the ports and the incoming interface. A test compares per-link counters with the routes of 200 five-tuples.
They agreed for forwarded IPv4, and disagreed for forwarded IPv6 (1,600 probes on an uplink where the lookups put 1,184) and for a multihomed host's own IPv4.
The lookup evidently does not hash as forwarding does. Copying the kernel's hash into Go would tie the lab to one kernel version.
So the lab now sends a marked packet and reads which links logged it. Counters and routes then agree exactly, in both families and with parallel links.

## Flips
Rules first logged a packet and then changed it. A test that captures what arrives showed that the log lied: on Linux 7.3, writes to `ip_src`, `ip_dst` and
the IPv6 hop limit on an egress hook were ignored without an error. Rules now log after the write, the lab undoes the flip to get the original.
**Wrong guess: the kernel does not write those fields,** so they were refused. It only declines a 16-bit write inside an address, or one that covers IPv6's next header.
Rules now write the whole address, and the hop limit alone.
A UDP checksum update given relative to the network header was ignored too (3,195 of 3,200 probes reached the socket); relative to the transport header it works.
In a user namespace the kernel refuses the rules that write, so flips need root.

Rules are built with the nftables library and not the `nft` command, so that the lab states the checksum update itself and needs no outside program.

## Cost
A probe takes about 9 µs over four links, nearly all of it inside the sender's system call. The profile is flat: `nft_do_chain` leads with 6%.
`linux-ipv4` (6 agents, 360,000 to 430,000 probes/s) therefore needs 3.4 to 3.9 cores. On 8 cores it passed 4 runs of 4, with 0.1% of probes counted late in the run that was examined.
On 4 cores of a busy machine it passed 1 of 9. There the agents counted over 30% of probes late, judged most lost ones unknown, and had few traces answered.
The scenario is documented as needing 8 cores.
