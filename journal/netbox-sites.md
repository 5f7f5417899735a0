# NetBox's `leaf1` of two sites became one switch

**Found** by an independent test with files as other tools write them.

**Cause.** NetBox's names are unique only within a site, and the columns that give the sites were not read.

**Fix.** A name that several sites have becomes `NAME (SITE)`, with a note, and then goes the way of names that only an asset tag tells apart. Where a list of front ports or a row without a site makes that a guess, `import` stops.

**Test.** `TestNetBoxDevicesOfOneNameInTwoSitesStayApart`.

**Tenants.** Two tenants of one site may also share a name. The export's `Tenant` is the cable's, and tenants often share a switch, so splitting by it would cut real switches in two.
A device is in one rack, though, so the racks tell such devices apart. In one rack, two tenants' cables on one port stop the import. Otherwise nothing in the file decides it, and a note says so
(`TestNetBoxDevicesOfOneNameAndTwoTenantsAreNotMergedUnsaid`). The files of that test are written by hand, not exported by NetBox.
