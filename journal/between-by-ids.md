# `between` said clean after a renaming

**Found** by independent tests. Over a link that lost 2%, it said `clean`, or missed a late finding. Without a topology it waited 25 s.

**Cause.** Saved layouts had only names, and a finding may bear those of another time. A finding also kept old names if its harm ended before the locator started, which a restart moves. The made-up links of a fleet without a topology waited for traces.

**Fix.** Layouts hold ids, and findings meet paths by id. Hosts are followed by id. Each load records its time and the labels that it took (`topology/past.go`), and that time decides a finding's names. Made-up links await no trace.

**Tests.** `TestAFindingBearsOnItsCableUnderAnyNames`, `TestARenamedHostKeepsItsHistory`. The change for fleets without a topology has no test yet.

**Cost and limits.** Layouts grow by an id for each device and link; that was not measured. Layouts of earlier releases still go by names. The recorder still skips a topology that was in use between two looks.
