# A host that returned to the topology could not deliver its reports

**Found** by an independent test of the operator's tools. A host with waiting reports was taken out of the topology for repair. It came back under its name with a new address, as another host had its old one by then.
Its five reports got 422 for ever, in 2 of 2 runs. With both changes in one load they were saved.

**Cause.** [Former addresses](renamed-hosts.md) were noted only for a host that is in both topologies. Leaving wiped the record.

**Fix.** A host that leaves keeps its record, with its last addresses. Whoever next has the name may report on those.

**Test.** `TestAHostThatReturnsToTheTopologyDeliversItsOldReports`. Its first version failed after the fix, and showed a second way: the returning host took the address of a stand-in, so it looked renamed and got only the stand-in's record. It now gets both.

**Cost.** A new machine under an old name may report on the old machine's addresses.
