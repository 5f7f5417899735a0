# Posing as a host that is down

## Problem
With the shared `agent.pem`, a name lapsed with a goodbye, or after 30 s of silence. Any holder of the file, even a revoked host, could then take it, get the probe key and forge reports.
[agent-identity](agent-identity.md) had called that the price of letting a reimaged host back.

## Options
A host now stays with its last agent. The same secret, the same source address, or the host's own address as the source still gets in.
That leaves the host with an empty disk and a new management address.

| | |
|---|---|
| An operator lets it in | Simplest, but a fleet on DHCP would need that for every reimage. Kept as the fallback |
| The collector calls the host's address | Collectors are often not on the fabric |
| Admit it, and believe it once peers hear its probes | It would have the probe key before any proof, and a source address can be forged |
| **Peers send tokens to the host's address** | Built. Receiving needs the fabric to route that address to the claimant |

Two peers each send a token, so that one compromised peer does not suffice. They are the next running hosts in the topology: with a random choice, an impostor could retry until its own were drawn.
The port is fixed, so a claimant cannot aim peers' packets at other services. A paused host sends none.

**With real agents**, an impostor that had put the host's address on its own NIC stayed refused, and two hosts with empty disks and new management addresses got back in.
One took 21 s: one of its challengers had just been killed, and the challenge had to expire. A challenger that falls silent is now replaced, and the next run took 3.4 s.
The other host had not said goodbye, and was back 33 to 34 s after its death in both runs.

## Left
- A host that has never had an agent goes to the first claimant. Demanding proof there would stop a new fleet, which has no peers yet. So does one that said goodbye to 0.4.0, which deleted the claim.
- The token arrives on an ordinary socket, behind the host's firewall, unlike probes. Reading it from the packet ring would need the ring before there are orders.
- The agent without a secret that shows its run from another address is no longer let in, since any viewer can read a run.

**Tests.** `TestWhoMayTakeAName`, `TestOnlyAnAgentThatHasAStoppedHostsAddressCanTakeItsPlace`, `TestAChallengeBecomesAProofUntilTheAgentIsAdmitted`.
