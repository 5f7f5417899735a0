# A standby leaf had healthy host links named

**Found** by an independent test of other fabrics, on kernel routers. Each host used one of two leaves, and the other tunnelled its traffic back over a spine. Loss on one uplink paged two healthy host links and three lists.

**Cause.** The tunnel takes traffic *for* the rack *up* an uplink, which no route of the locator did. Only the links from the standby leaf to those hosts could explain that harm, though they carry nothing.

**Fix.** A trace in which both leaves answer teaches the fabric the host's standby. Routes to that host then go on over the shortest ways between its leaves, and those links count the traffic. Thirty traces in a row that end at the standby undo that.

**A wrong guess.** We first thought of calling all such hits doubtful. That would have left every true fault of a host's link in such a rack without a place.
The first version asked that both leaves answer from their own addresses. Between rack-mates the first answers from the gateway's, which both have, so `stale_topology` stayed.

**Result.** The script named the uplink, and nothing else, in 3 of 3 runs.

**Cost and limits.** Traces do not show which spine a tunnel took, so those hits count for all of the standby's uplinks. A standby behind a chassis is not recognised.

**Test.** `TestAStandbyLeafTunnelsOverItsUplinks`.
