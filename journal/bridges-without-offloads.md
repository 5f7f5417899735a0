# A bridge without offloads dropped probes unseen

**Found by** a review of what this journal admits. The first drops by its firewall could name the host's link.

**Cause.** The kernel stamps a send once. Such a bridge cuts a train up above its firewall, and only the first packet has the stamp.

**Fix.** Where something can drop silently and trains do not stay whole, each probe is a send of its own.

**Test.** A case in `TestSilentDropsOnTheWayOutAreTheHosts`.

**Cost.** A system call and two stamps for each probe on such hosts. The CPU that this takes was not measured.
