# When a traced path holds

## The problem

A row says that a five-tuple's trains crossed certain links. A trace shows that for one moment, and routes move between traces.
An earlier map, [refreshed every 44 minutes](tracing.md), blamed up to 64 healthy links after a route change. In a simulation of the mapped design,
trusting each five-tuple's own traces alone made 70 of 200 runs wrong.

## Options

| option | why, or why not |
|---|---|
| A path holds between two of its own traces that agree | A drain that comes and goes between them is missed, and nothing is known after the last trace |
| Epochs for each switch, each extended by the traces of five-tuples that have moved | The simulation did this, in 440 lines with five constants. It dropped the rows of doubtful times, and their hits with them |
| **A change lies in the overlap of the moves that it caused** | One greedy pass. Doubtful times keep their rows, with possible links, so no harm goes silent |

Only the last was built on real agents, so there is no comparison by numbers.

Two traces that differ are a move. It is noted at the switch where the paths part and at the one where they meet again. Many five-tuples are traced
at different moments, so the overlap of their moves is short. A trace then stands for the time between the changes on either side of it.
During a change the five-tuple took either neighbour's path. In a time that no trace stands for, it may have gone any way.

A change that has moved traffic with six other switches counts as that switch's own. Otherwise one cable near a receiver would put every sender's switch in doubt.
That rule has not been measured on a large fleet.

## Wrong guesses

- I widened each change by 50 ms before asking which traces it separates. The very trace that revealed a change then lay inside it, and stood for nothing. Only the doubtful time is widened now.
- A five-tuple that was traced seldom gave its far switch a change several seconds wide, which swamped the narrow one at its near switch. A switch's first move is now timed by the change at its other end.

## Known weak points

- A change at any switch of a path doubts all of it, although the links below that switch cannot have moved.
- An entry takes 1.8 kB, which is 2.3 GB at 40,000 hosts, and every repeated trace works its path out again.
- The large wheel's traffic on a link is estimated from the mean of its ECMP group, which is wrong under unequal weights. With no mapped traffic it is taken to be one host's.
