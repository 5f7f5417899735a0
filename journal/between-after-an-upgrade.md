# `between` was clean over a fault, for a host that 0.5.0 had renamed

**Found** by an independent test of upgrades. Under 0.5.0 an uplink was named, and a load swapped the names of two hosts. After the upgrade, `between` exited 0 for the machine behind that uplink.

**Cause.** The layouts that 0.5.0 saved have no ids, and it kept no record of renamings. Their hosts were taken for today's holders of their names.

**Fix.** The layout's addresses have a say. Where name and address point to different hosts, the switch port decides. If it cannot, as when whole racks traded their numbers, the answer for that time is `unknown`, with `no_path`.

**Not fixed.** Those layouts have no addresses of switches, so a switch still goes by its name.

**Test.** `TestAHostThatAnEarlierReleaseRenamedKeepsItsPaths`.
