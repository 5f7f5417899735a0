# A cable that died in a pause never paged

**Found by** an independent test of [the new judging of next hops](judging-silent-gateways-again.md). A host's way out died during a pause, or while its agent was stopped, and gave only `host_route`. 0.5.0 paged it, but also paged healthy links for a gateway that fell silent in a pause.

**Cause.** In both cases the host hears its peers, and its kernel discards all that it sends. Nothing on the host differs, so each version had to get one of the two wrong.

**Fix.** The agent asks a peer, in a frame for the gateway's last Ethernet address (`engine/calls.go`). An answer makes it the host's trouble. After ten without one, the address vouches, and the host is listed beside its link.
The question is about a stream that does not exist, which agents of 0.5.0 answer too.

| not chosen | why |
|---|---|
| A packet to the host's own address | A switch may discard it |
| A trace | A leaf in a warm reboot answers none, and others limit theirs |
| A closer | The peer would learn of every lost train, ask about each in vain, and void its own tally |

**Tests.** `TestCallsTellADeadCableFromAGatewayThatFellSilentUnwatched`, `TestAMessageReachesASilentGatewaysLastAddress`. The first showed that a stall needs its own case: the visits from before it had passed for those just before the entry failed.

**Cost.** Up to five short messages a second while that lasts, which the host's IP firewall does not see. The page comes 2 s later, or more where readings are slow. If no peer can answer, or the gateway has another Ethernet address now, a healthy link is named with its host beside it.

**Later,** calls went on for as long as an address's only gateway is silent. That finds two more dead cables: one that dies just as its entry is flushed, and one that dies behind a silent gateway (`bypass_test.go`).
A gateway that has lost its own entry for the host also ends the answers, but it keeps asking for the host, and that stays `host_route`. Peers answer a call past their own tables, or none would be answered once all gateways are silent.

**Left.** A cable that died before the agent started has no last address, and still gives `host_route`.
