# A renaming hid an unrepaired link

**Found** by independent tests. The headline turned green over a drained link, its tests vanished, and its repair could not be proven.

**Cause.** A closed finding keeps its names, and those were looked up in the present topology. Tests were saved and compared by name, on the page too.

**Fix.** `Topology.LinksOf` finds a finding's links by id. Tests carry `link_id`, and are saved under it.

**Tests.** The cases of the vanished tests and of the unproven repair passed once each on real agents. Those of the headline and of the test that is owed were not run again, and there is no Go test yet.

**Cost.** The leader reads the last 90 days' faults again after each load. Until the group is at format 7, findings' tests lack the id, and an older leader does not list the cable's newer tests.
