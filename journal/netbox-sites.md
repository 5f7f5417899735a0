# NetBox's `leaf1` of two sites became one switch

**Found** by an independent test with files as other tools write them.

**Cause.** NetBox's names are unique only within a site, and the columns that give the sites were not read.

**Fix.** A name that several sites have becomes `NAME (SITE)`, with a note, and then goes the way of names that only an asset tag tells apart. Where a list of front ports or a row without a site makes that a guess, `import` stops.

**Test.** `TestNetBoxDevicesOfOneNameInTwoSitesStayApart`.

**Left.** Two tenants of one site may also share a name, and the export does not say so.
