# A switch that keeps a host's old Ethernet address

**Problem.** After a change of its Ethernet address, a host claimed no arrivals for a fixed 3 s. [A real run](neighbours-entries-for-the-host.md) had a switch that kept the old address for longer, and the healthy link was named.

**Fix.** Each address now claims no arrivals until a router has delivered to it since the change. If it misses acks after the first 3 s, the host reports `host_route`, so the loss is not hidden.

**Not chosen, and not run.** A longer fixed time. A router may keep an entry for hours, and every host whose switch learns at once would be blind for as long.

**Test.** `TestASwitchThatKeepsTheOldEthernetAddressIsTheHostsTroubleUntilItDelivers` keeps the old address for 10 s. Without the fix the host claims to have listened, and reports nothing. No real lab has played this.

**Cost.** A link that is dead towards the host from the moment of the change gives only `host_route`.

**Left.** One delivery ends the doubt. With two routers, or a rack-mate, another may still hold the old address.
