# `clean` up to a size that was never sent

**Found by** an independent test of the agents. With `--mtu 9000` and hosts at 1,500, an uplink dropped every longer packet. `verify` and `between` both said `clean` for probes "of up to 9000 bytes".

**Cause.** Agents cut their probes to their own MTU, and told the collectors so only in a sentence. Both answers gave the fleet's setting. `small_mtu` is raised by a receiver that misses long probes, and nobody sent any.

**Fix.** A heartbeat gives the host's MTU if it is below the fleet's. `verify` holds up to the least MTU of the hosts that probed across the cable, and `between` up to that of its two hosts at the time.
`verify` also no longer holds against a link what a receiver with a smaller MTU than its sender missed.
The history's record has the host in its value, since 0.5.0 takes any unknown record about a host for a gap. No format changes.

**Tests.** `TestAResultHoldsOnlyUpToTheMTUOfItsHosts`, `TestAnAnswerHoldsOnlyUpToTheMTUOfItsHosts`. On real agents both commands then said 1500 bytes.

**Left.** Agents of 0.5.0 do not give their MTU. A host with several NICs gives the least of them.
