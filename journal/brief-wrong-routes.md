# A route that was wrong for half a second paged the cable

**Found by** an independent test with unusual hosts. It took a host with 15,000 routes, of which another had just changed. A NIC that left the namespace and came back paged too, and its agent stayed deaf.

**Cause.** Listing all routes is slow, so it was done at most every 2 s, and readings in between vouched with the old ones. The kernel unbinds a packet socket whose interface leaves, and the agent bound again only if the index had changed.

**Fix.** A change to a route that holds a peer or an own address, to a rule or to a next hop object is read by the very next reading. One that changes again before that leaves the span unvouched, with the cause `host_route` if it cost a probe. So is the span in which a silent gateway was put right. After each outage the ring asks the kernel whether it is still bound.

**Test.** `TestAWrongRouteShowsAtOnceOrAfterwards`, `TestRoutesThatFlappedUnseenAreNoLoss`, `TestARingHearsANICThatLeftAndCameBack`.

**Cost.** Readings may take a tenth of the time while routes to peers keep changing, where they took a hundredth.

**Wrong turns.** Vouching for nothing after any such change would blind every host with routing on it just when a switch fails. So only a second change of the same prefix, over 20 ms later, does.

**A review of the fix** pointed out that all rules counted as one, and all tables too, so those that come with each container blinded the host. Only the same rule, or the same prefix in one table, now counts as changing again (`TestOnlyARuleThatCameAndWentIsAFlap`).
