# Loss on a cable that the topology lacks named its sibling

**Found** by a test of the operator's tools. The file lacked one of a leaf's two uplinks, and `stale_topology` was open. When that uplink lost 0.5%, the healthy one was named, and paged.

**Cause.** A place was given up only if a quarter of all its hits had traces that contradict the topology. Few hits of a heavy fault are traced, none need be where the file has only one way, and the traces of a total loss die.
All those hits counted for the links that the file has. With more uplinks, that gave a list of healthy ones. Places from tests and inquiries did not pass the check at all.

**Fix.** Each contradiction keeps the racks between which it was seen, and its hop. The last check, which every place passes, asks of hits between such racks that their traces show them clear of the gap.
If too few do, the finding is published as `unlocated`, with its severity. Hosts' own links are exempt.

**Tests.** `TestLossOnACableThatTheTopologyLacksBlamesNoOther` and `TestAFaultBesideACableThatTheTopologyLacksIsNamed`.

**Cost.** While the file is out of date, a fault on a listed link beside the gap is `unlocated` if few of its hits are traced, as in a total loss. Nothing changes unless a contradiction stands.

**Still open.** A new leader knows no gap until traces show it again, which they cannot over a dead cable.
Two cables swapped between planes still give a list of healthy links in a fabric with two planes: `TestLossOnSwappedCablesBlamesNoOther` is expected to fail.
Not counting hits as clear whose paths were inferred across the miscabled switch changed nothing there. The contradictions stand late or never, probably because so many of them pass for spraying.
