# A renaming hid an unrepaired link

**Found** by independent tests. The headline turned green over a drained link, its tests vanished, and its repair could not be proven.

**Cause.** A closed finding keeps its names, and those were looked up in the present topology. Tests were saved and compared by name, on the page too.

**Fix.** `Topology.LinksOf` finds a finding's links by id. Tests carry `link_id`, and are saved under it.

**Tests.** `TestARenamedLinkKeepsItsTestsAndStaysUnrepairedUntilOneIsClean` and `TestADrainedLinkIsTestedOnItsReturnWhateverWasLoadedMeanwhile`. A later independent test passed all four cases on real agents, and found [one more](returning-cables.md).

**Cost.** The leader reads the last 90 days' faults again after each load. Until the group is at format 7, findings' tests lack the id, and an older leader does not list the cable's newer tests.
