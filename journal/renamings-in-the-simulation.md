# A renaming split a finding in the simulation

**Found** by our own tests, and listed as the known issue `renamed-port`.

**Cause.** The simulation had its own way to load a topology. It matched no ids, and gave the new locator the findings under their old names. So its tests of loads said little about the collector.

**Fix.** It now calls the collector's code for matching, for the ages of cables, and for the labels of findings. The collector itself did not change.

**Tests.** `TestRenamingAPortKeepsTheFindingOfItsLink` and `TestRenamingASwitchKeepsTheFindingOfItsLink` must now pass. The second also demanded that the finding keep its old names, which held only because it closed. It now demands the new ones, as the manual says. The tests of `continues` keep their input through `Fleet.Replace`, which matches nothing.

**Still so.** A renamed port counts as a moved cable for evidence from before the load, since a file cannot tell the two apart.
