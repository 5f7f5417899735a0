# Answering agents only when current

## Problem
Queries asked a majority, but agents were served from memory. A leader that woke from a hang gave orders from before a pause. A follower checked uploads against
its own copy of the revocations, and `revoke` only slept a second in the hope that all had it. A node with an empty or old disk knew of none.

## Heartbeats
The floor for certainty is one round trip to a majority after the request came. A fleet sends 1,000 heartbeats a second, and link tests travel in their replies.

| Option | Why not |
|---|---|
| Ask a majority for every heartbeat | Not built. Four more requests among the nodes for each, and between sites a round trip on every task |
| A lease alone | Not built. It trusts the clock to run during a hang, which a suspended machine's does not. A handover or a restarted follower also ends a term early |
| **Ask when a reply carries orders; otherwise a lease of 300 ms** | Chosen |

A stale reply without orders changes nothing at its agent, which asks again. The leader asks after it has built the replies, and once for a relayed batch: if it still leads then, they were current.
It renews the lease ten times a second, so no reply waits for that.

## Uploads
| Option | Why not |
|---|---|
| A follower serves only while its state is under half a second old | Not built. In a storm every node's state lags, and all would refuse. Heartbeats that queued during a hang also look fresh |
| The leader checks every upload | Not built. It would have to decode them, which is the work that followers are there to take |
| The batch carries the follower's applied index | Not built. A new leader does not know which index matters, so every failover would refuse the batches under way |
| **The batch carries a digest of the revocations by which it was checked** | Chosen. It needs no clock, and costs 16 bytes |

The leader refuses a batch with another digest than its own, and the follower refers those agents to it. Without a leader's commit nothing is acknowledged, so a deposed one is no gap.
Apart from that, a node now reads nothing for agents until it has applied all that the others had when it started. That keeps an old disk from refusing a host wrongly.
