# Telling hosts from switches in other tools' files

## Problem
A wrong role is silent. A server taken for a switch is never probed, and a switch taken for a server cuts every path through it.
Version 0.1 called a device a host if it had one neighbour or one of eight name prefixes, and a switch otherwise.
So every multi-homed server with another name became a switch, which is the usual server in an MLAG or rail fabric.

## Options
- **Cabling alone** cannot do it. A spine and a dual-homed server both have only leaves as neighbours.
- **Always ask** is right and useless: nearly all files are clear to a reader from their names, kinds or images.
- **Weighed clues, and ask when none decides** was chosen. The order is a stated role, the operating system, names, then set-up.
  Clues of one weight that disagree cancel. Cabling settles only two cases: one neighbour, and being a host's only way out.
  A device that looks like a host but is another's only way out also stops the import.

## Measured
Public DOT and containerlab files from over 40 repositories, none kept here. The rules were written with the first set in view, and the second was fetched afterwards.
Roles are model-labelled, from a list of each file's hosts and switches and the differences between the versions. A mistake that both make may have been missed.

| | Files | Wrong roles | Ordinary files refused | Stopped to ask |
|---|---|---|---|---|
| First set, version 0.1 | 140 | 18 | 6 | |
| First set, now | 140 | 0 | 0 | 0 |
| Second set, version 0.1 | 105 | 27 | 1 | |
| Second set, first try | 105 | 5 | 0 | 3 |
| Second set, after fixing those | 105 | 1 | 0 | 1 |

Nine more are refused by both, rightly: they have no cable between two nodes, or two on one port.
A router image that stands in for a PC is counted as a switch, since it could not run an agent.

## Wrong guesses
- A containerlab `group` was taken as a stated role. In four files of the second set it was a row of the drawing, and put switches among the servers.
  The node's own name now offsets it. So does forwarding, for a router named `edge` in such a group.
- An image says little when the same one runs routers and servers, as plain Linux images do. It now counts only if no device of the other role has it.
- Leaving out a cable that makes no sense is safe for a loop, and not for a patch panel: the fabric would lose paths. Cables are followed through panels, or the import stops.

## Port names
LLDP gives each cable twice, and only a device's name for its own port is sure. So the two sightings are matched, and each end names itself.
That covers SONiC's aliases, abbreviations and free-text descriptions alike. Parallel cables with aliases at both ends are matched in port order, with a note.
