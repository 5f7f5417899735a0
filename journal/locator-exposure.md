# Exposure from what agents measured

## The problem

A link is cleared by the trains that crossed it unharmed. Version 0.1.0 took those from the plan. A paused pod, a drained link or an uneven hash made the plan wrong, and the link that
seemed to carry least was blamed.

## Options

| | problem |
|---|---|
| The plan, less hosts in trouble | Knows nothing of routes, and learns of trouble late |
| Only trains that both hosts have vouched for | Right, but seconds late, and one silent host holds up every verdict |
| Presume that hosts go on as they were | Quick, but hits that have yet to come pass for health |
| **Fit on the presumed count, and name only if the lead holds on the confirmed one** | Kept |

Agents report when they sent and listened ([tallies](tallies.md)), and trace a few trains at random, which gives each link's share of its group ([ecmp-weights](ecmp-weights.md)).

## Wrong guesses

- **That late hits only lower the rate.** In a storm some receivers had warned and others not, which looked like a fault on the first ones' links. A hit now counts only where its receiver's tallies cover it, so hits and exposure come from the same trains.
- **That routes and loads could lag each other.** Untraced hits were spread by old weights and exposure by new ones, so the sibling that had just lost weight was blamed. Hits are laid again whenever a weight changes.
- **That an earlier trace stays true.** It does not once a cable returns. It is dropped when routes are seen to move, and doubted when fresh traces get across its suspect.
- **That every agent counts.** One that sends no tallies confirmed nothing, so its faults were all shortlists. If none counts, the presumed load stands alone, as in 0.1.0.
- **That no known traffic means none.** Just after a fleet started, six background hits from a host with no tally yet were a 1% fault. A sender that is hit is now taken to carry a modest load.

## The price

A receiver that stalls for a moment cannot vouch for the 2.1 s before, and its losses of that time are not evidence. If every witness stalls, a fault goes unreported.
