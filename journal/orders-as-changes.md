# Orders as changes

**Problem.** Every share's rate follows from the plan, and the plan from the hosts that run. So one host that joins gives every agent a new assignment, and a new roster too if the topology changed.
Both grow with the fleet, so the total grows with its square. The leader sends 64 MiB of orders a second, and agents probe by the old plan until their turn comes.

**Options.**

| option | result |
|---|---|
| A difference from the assignment that the agent holds | Not built. The solver moves nearly every rate a little, so little would be left out. The leader would also have to keep old plans |
| Compress the reply | Not built. It costs the leader CPU for each agent, and does nothing for a roster of scattered addresses |
| **Shares as runs of racks, and the roster and the absent as differences** | Chosen |

The planner folds interchangeable racks together, so an assignment has only a few distinct shares. A list of those, and runs of racks that refer to it, needs no history, and so works under a new leader too.
A roster is copied in runs from the one that the agent holds. The leader remembers eight, and works out each difference once. Addresses that count up are a run as well, which shortens the first roster of a fleet with regular addresses.
A follower hands out a whole roster from its own copy, so the leader sends a change only if it is under a quarter of that.

**Measured,** in bytes for each agent, with `go test ./internal/collector/fleet -run TestChangesGive -v -racks 800`, and 2,000 racks:

| | 16,000 hosts, whole | as changes | 40,000 hosts, whole | as changes |
|---|---|---|---|---|
| The first orders | 96,051 | 600 | 240,051 | 600 |
| A host joins the topology | 96,056 | 522 | 240,056 | 522 |
| With half of the agents missing, one starts | 47,645 | 514 | 119,045 | 513 |

So a host that joins 16,000 moves 8 MB in place of 1.5 GB. These racks are all alike. A rack that differs from its neighbours adds two runs of about 10 bytes, and a distinct share adds about 20.
With scattered addresses the first roster goes whole, as before.

**A wrong guess.** The first version knew only addresses that count up by one. The lab's hosts, like many real ones, sit on subnets of two, so the first orders still took 81 kB.

**Safety.** An agent asks for changes only while the orders that its heartbeat names are the latest that it holds. If a change does not fit all the same, it takes nothing from that reply, and asks for the whole.
Older agents never ask, and older leaders ignore the request.

**What it leaves.** The leader still plans anew, and builds each agent's assignment before it shortens it.
