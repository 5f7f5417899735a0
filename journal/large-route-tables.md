# A full routing table or a next hop object blinded the agent

**Found by** an independent test with unusual hosts. With 900,000 routes the agent took 1.6 GB and missed a fault. With `nexthop_compat_mode=0` it sent nothing.

**Cause.** Each change listed every route into the library's large structures. Those also lack next hop objects, so such a route seemed to lead nowhere.

**Fix.** Routes are listed once, as a stream, and then follow announcements. Only the prefixes that hold a host of the fleet are kept, and the interfaces that have gateways. A lookup whose route names only an object asks the kernel which hop a packet would take.

**Test.** `TestRoutesThatNoProbeTakesAreNotKept`, `TestARouteWithOnlyANextHopObject`. With 900,000 routes the agent now takes 38 MiB.

**Cost.** Routes are listed again when the fleet gains a host, or announcements are lost. Of a group of objects, only one member's gateway is watched.
