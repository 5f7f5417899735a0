# A cable whose port was renamed while it was away came back as a new one

**Found by** the project itself, which admitted it in its limits. An import from LLDP lacks a cable while its port is down. If the port had another name on its return, the cable lost its silence and its unrepaired finding.

**Cause.** A departed link was remembered only by its last ports. One load that renames the port keeps the id, so two loads gave another answer than one.

**Fix.** The only cable between two devices is now also remembered by those devices. A new cable that is alone between them takes its id, unless it is on the last ports of another that left.

**Test.** `TestALoneCableWhosePortIsRenamedWhileItIsAwayKeepsItsID`, which also has two cases that must not inherit.

**Cost.** Each link that leaves while its devices stay now takes one of the 50,000 entries for departed links.

**Left open.** One of several parallel cables is known only by its ports, since any other choice would be a guess. So, mostly, is a cable that left together with a device.

**During an upgrade.** An independent test of the operator's tools saw once that a cable with renamed ports lost its silence, when it left and returned around a rolling upgrade. The same seed repeated it. A leader of 0.5.0 saves no departed links, so a cable that is away during one of its loads comes back with the id that its ports give. A newer leader cannot make up for that.
