# A reply's `PORT@SWITCH` was not used

**Found** by an independent test on kernel routers. A switch that named its incoming port as `swp9@spine0` had both of two parallel cables listed.

**Cause.** Agents pass on a 16-bit tag of the name, and the locator compared that only with the tags of bare names.

**Fix.** Each port also has the tag of `PORT@SWITCH`. The fix is in the collector, so it works with agents of any version.

**Test.** `TestAReplyMayNameItsPortWithItsSwitch`.

**Cost and limits.** Twice as many tags can collide, and a tag that two ports have is not used. The switch's name must be the topology's.
