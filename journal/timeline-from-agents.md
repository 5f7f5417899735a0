# A collector that rebooted with a slow clock made a healthy link page

**Found by** an independent test of the core.

## How it showed
A lone collector rebooted with its clock 30 s slow. An agent had been down for 10 s meanwhile. That host's link paged as a black hole. The manual admitted the jump of the timeline, but not the page.

## Cause
With no node left that has the timeline, it was guessed from wall clocks. Agents that had run on could only pick among those guesses, and a lone node did not ask them. Their held reports then fell at other times than the restarted agent's.

## Fix
After all nodes have rebooted, the leader waits up to 3 s for agents. If two or more, and most of those that spoke, agree within 2 s, their reading is the timeline. It stops waiting as soon as they bear out a node's own guess.

## Test
`TestAgentsThatAgreeKeepTheTimelineThroughAWrongClock`.

## Cost
A start after all nodes have rebooted, or after a restore, takes up to 3 s longer. Hosts that collude could now move the timeline at such a start, if they outnumber the others among the first 64 to call. It still never falls below the latest moment on record.

## Attempts and wrong guesses
The earlier design kept agents to choosing among the nodes' clocks, so that no host could set the time. That is no help when the only clock is wrong.

The first version waited for two agents even to bear out a right clock. In a history check with four reboots of all nodes in 30 s, where the played agents share one address, every start then took the full 3 s, and two findings came after more than 15 s. That run also shared its cores.
