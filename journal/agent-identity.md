# Binding an agent to its host

## Problem
Every server had the same `agent.pem`, so any one could forge findings under every name. Files for single hosts cure that, but most fleets start with the shared file,
and there a reimaged host and an impostor look alike: a new run, with no state.

## With the shared file
Only the last was built.

1. **A secret that the leader hands to the first agent.** Agents of the earlier release would not return it, and a reimaged host would need an operator.
2. **Require the source address to be the host's.** Agents usually reach collectors over a management network, which the topology does not list.
3. **Let a newcomer in, and give the name back if the old run is heard again.** Restarts are instant, but an impostor always gets a turn.
4. **A name is held by a run and a source address while its heartbeats go on.** A restart names its previous run, from the disk, and is let in at once. Anyone else waits for
   silence: two heartbeats from the same address, and 30 s or more from another, so that a short pause loses no name. The host's own address and its own certificate win at once.

An agent that is cut off from the collectors is still running, so its name does not lapse while peers get its probes.
That a host which is really down can be posed as is the price of letting a reimaged one back.

Holders are replicated, one small note for each host. Otherwise every failover would be a race that an impostor can retry faster. Followers read the same notes to check
uploads, which they batch before the leader sees them.

## A run is no secret
A run from another address was let in, for hosts with several interfaces. But every report's id shows the run, so a viewer with the shared file could take any name.
Hiding runs from viewers would change the ids, which are the API. Instead the agent makes a secret of its own, keeps it in its data directory, and sends it with each request; the claim holds its digest.
Unlike option 1 it needs no operator, since a name still lapses. An older agent has none, so from another address its run now counts only after two missed heartbeats,
and its uploads get 409 meanwhile, which keeps them in the queue.
Knowing a run also let any agent upload under another's next ids, whose own reports were then dropped as repeats. So a run now belongs to the first agent with a secret that used it, at one small note for each start.

## Reports
A report's run proves nothing, since a spool holds earlier runs. So uploads are matched by source address, and their five-tuples against the topology.
Honest reports that a plain rule would have refused:
- One from before the host was renamed, or with an address that has since gone.
- A flip in the destination address, which delivers a probe to a host that is not in its five-tuple.

A refusal is 422, which makes the agent set that report aside and go on. With 409 or 403, a cloned disk's foreign reports would block its own for good.

## Revoking
By fingerprint alone, an operator needs the file of a host that may be lost. So a host's certificate carries its time of issue, and `revoke HOST` refuses all until now.
That time has whole seconds, so the command takes one second, and a file issued after it always works. [revoking](revoking.md) has what wrong clocks and backdating did to this.
