# At a limit on silences, an acknowledged fault paged on and `status` said nothing

**Found** by a reading of the code. Alertmanager 0.25 has no such limit, so a proxy plays it.

**Cause.** A rejected silence was only logged, since a proxy may forbid silences on purpose.

**Fix.** `status` has a notice while the making of silences is rejected. Each repeat still asks again. A proxy that also forbids reading them gets no notice, as before.

**Not fixed.** The alert can still page. The only other way to stop it is to resolve it, which would announce a repair.

**Test.** `TestARejectedSilenceGetsANotice`.
