# Reaching every agent within 5 s

## Problem
Agents ask, and collectors answer. Heartbeats come every 4 s at 4,000 hosts and every 10 s from 10,000. A pause must act within 5 s, and a link test needs four to six round trips in that time.

## Options
1. **Heartbeats alone.** Measured below, by leaving the played agents' waker off.
2. **A cheap poll every second.** 40,000 requests a second for ever, and still too slow for a test.
3. **A datagram from the collector.** Every firewall would need a new rule, and without it pauses would silently be slow.
4. **Hanging up as the signal.** It costs nothing while idle, but a TLS handshake for each agent at the worst moment.
5. **A request that waits on a second connection.** Chosen. It carries no orders, only "send a heartbeat now", so identity and relaying exist once, and a lost call costs only time.

4,000 played agents and three collectors, all on 8 cores:

| | heartbeats alone | woken |
|---|---|---|
| `pause`, until all have confirmed | 4.5 s | 0.6 s |
| `verify` | `untested`, 3 of 3 | 2.4 to 3.5 s |
| Memory of a follower with 2,000 agents | 265 MB | 445 MB |

The agent says when its last heartbeat was answered, so news between two requests is not lost. That needs the reply's time to be read before the orders are.

## Orders must be small too
A pause changes every peer's list of absent hosts, and an assignment has an entry for each rack. So an amendment carries only the pause and the change in that list,
and a new plan follows within the usual budget. A fleet that is paused as a whole keeps its plan.

The first amendments carried the whole list. With 24,000 of 40,000 hosts not yet installed, that was 120 kB for each agent.

## What went wrong at 16,000 agents
Pauses took 13 to 15 s. Three things were then changed together, so their shares are not known:
- Each node woke 4,000 agents a second, and each answers twice. Now it is 2,000, and all within 3 s.
- Played agents waited a whole interval after a failed heartbeat, where real ones wait 1 s.
- The leader now wakes the last thousand agents again, since a call can be lost, or an older heartbeat can overtake a confirmation.

They now take 2.3 to 4.0 s, with five collectors and the agents sharing 8 cores. With those agents in a topology of 40,000 hosts, the fleet pauses in 2.4 s, but one rack takes 8.6 s.
That one needed a new plan before anybody was woken, which takes 0.9 to 5 s at that size, and new assignments then competed with the amendments.

A pause now keeps the old plan until every agent has heard of it, and in a large fleet new assignments wait as long. One rack then paused in 2.2 to 3.3 s.
Never planning for a small pause would be simpler, but the other hosts of a rack must make up for a paused one. A resume still waits for its plan.

Twice a resume was confirmed only after 15 s. I blamed the new assignments, and lengthened their wait, to no effect. The runs seem to have met the moment, a minute after the start,
when 24,000 hosts are declared missing: that list of 120 kB goes to every agent, and an agent has not confirmed until it has it. In a run that waited for that to pass, the rack resumed in 2.6 s.

40,000 woken agents have not been run: that takes more open files than the test machine allows.
