# Heavy faults in sibling links

## Problem
Two uplinks of one ToR dropped 80% or everything. One was named, or a shortlist of both. Three gave no finding at all.
With all four dead inwards for 10 s, three healthy host links were named.

About one hit in twenty is traced at such rates. The first finding took the untraced ones, and also the traced ones, since a
trace through a sibling might have come after a reroute. A dead link that leads away from the hosts has no traced hit at all.

## Options
| option | outcome |
|---|---|
| Let one trial convict several faults | Not built. Dead uplinks have no hit of their own to be convicted by. |
| Give back hits whose trace the harm outlasted | Shipped, for links that let traces through or are fixed by the switch before them |
| Count a cut's lost trains against the loads of its dark links | Shipped, for dead links. In the lab two dead links lost 1.89 to 1.99 times one link's planned load, and four 3.95 to 4.05 times |
| Find an isolated rack by probes received against probes sent | Dropped. A rack of 14 got enough from its own hosts to seem fed, and any threshold would depend on how many rack-mates are up |
| Find it by the peers that heartbeats list | Shipped. It also works outwards, and in racks whose hosts never fall silent |
| List surveyed five-tuples for dead siblings | Dropped: a finding's five-tuples must have been hit |

## Wrong guesses
- **The count is proof enough.** All traffic between two clusters crosses every cut on its way. A fault elsewhere supplied the count,
  and three of 24 links were dark by chance. Darkness must now be significant for the size of the cut.
- **Dark links are dead.** All of an aggregation switch's uplinks are dark when the links into it are dead. Traces must have reached the link.
- **Traced hits can fill a third of any sample.** Traces get further inwards than outwards, so a lossy switch looked like its links out.
  A traced hit now replaces one between the same racks.
- **The traced hits are a burst.** Senders spend their trace budgets in the first 200 ms. A bunch is no burst if the cut went on losing trains.
- **A link unseen for four rounds of its siblings is withdrawn.** That happens to one healthy link in fifty. It is enough to spare a link, but
  striking a suspect off takes nine.

## Results
Two to four links for 2 s at 55, 80, 95 and 100%, at every tier of two simulated fabrics, one seed each:

| | runs | all named in full | a healthy link or switch named |
|---|---|---|---|
| Before | 144 | 53 | 28 |
| After | 144 | 133 | 6 |

Those six are all four uplinks of an aggregation switch with two ToRs, at 55 to 95%. The two links to the ToRs explain the same hits
with fewer faults, and very few probes stay within that pod. Three more runs name every link but lack five-tuples.

`scenarios/ports/siblings.yaml` and `isolated-racks.yaml` have the cases for the lab.
