# A cable that one load lacked forgot its fault

**Found** by an independent test of the operator's tools. A faulty uplink was drained. One load lacked it, as an import from LLDP does while a port is down, and the next had it again. It was not tested on its return. If its port had been renamed before, it also stopped counting as unrepaired.

**Causes.** The leader's watch of drains dropped a finding whose cable was absent, and reads a finding again only when it changes. And the topology remembered the ids of departed devices, but not those of cables.

**Fix.** The watch keeps such a finding for as long as it can count as unrepaired. A cable that leaves within a week of a critical fault counts as drained. The topology remembers each departed link whose ports would not give its id back.

**Tests.** `TestADrainedLinkIsTestedOnItsReturnWhateverWasLoadedMeanwhile`, `TestACableThatReturnsToItsLastPortsGetsItsIDBack`.

**A wrong first version** reserved a departed link's id for its last ports. A load that also undid the renaming would then have given the cable a new id.

**Cost.** Up to 50,000 more pairs of ids are saved beside the topology. A cable whose port is renamed while it is away was still a new one, [until later](cable-renamed-while-away.md).
