# A second opinion on a dead link

## Problem

The drain hook acts on a confirmed finding. For total loss, confirmation leaned on the five-tuples that had chosen the place, since the rotation's traces go dark there.
With the rotation's trains alone, 36 of 184 decoys passed ([confirming-a-place.md](confirming-a-place.md)).

## Options

| option | what speaks against it | built |
|---|---|---|
| A further volley on surveyed five-tuples across the link | A link keeps 32 surveys, the inquiry may have used all of them, and none is traced across it afterwards | No |
| A further volley on random five-tuples, with traces | It needs its own choice of hops to ask and its own judgement, which is what an inquiry is. It also uses up switches' answers | No |
| Take the next routine inquiry as it is | A known outage costs 11.5 less there, and the margin is 8, so it would agree with itself | No |
| **Deduce that inquiry again, without the favour and without the five-tuples that chose the place** | It comes only after 4 s, and then after 8, 16 and 32 s | Yes |

That adds no probe and changes no order, so every other finding stays as it was.

## Measured

Eleven virtual runs each had one link dead for 36 s: uplinks, downlinks, links below a spine and hosts' ports, on three fabrics. All were confirmed, 4 to 13 s after they were named.
Nine were confirmed at the same moment as before. Two, in groups of two, needed a third inquiry and took 8 s longer.

In the rig, an outage whose five-tuples go on dying, but at the next switch, is not reproduced. The decoys were not played again.

A switch's missing route is never reproduced, because later inquiries keep off the traffic that it is known to take. So switches are confirmed as before. The hook drains only links.
