# A malformed request paused the fleet

**Found** by an independent test of the clients. The bodies `null` and `{}{"devices":[...]}` paused every host, and `/v1/coverage` gave 200 for a device that does not exist.

**Cause.** The JSON decoder stops after one value, and takes `null` for an empty object, which here means the fleet. Coverage only filtered by the name.

**Fix.** A body must be one object, and an unknown device gives 404.

**Tests.** `TestOnlyOneWholeObjectPausesTheFleet`, and a row in the collector's `queries_test.go`.
