# A pod without power paged nobody

**Found** by a simulation of a large fleet: 1,327 warnings, and no page.

**Cause.** Loss counts only if its receiver vouches for it, and none was left to. A silent host is a warning, since its agent may only be paused.

**Fix.** Peers already trace the visits that go unanswered. If a rack's hosts are all away, one has been silent for 20 s, and four such traces got some way but none reached the rack's switch, one host's `silent` finding turns critical. It stands for every rack that went dark within 20 s.
Paging for any large number of silent hosts would have been simpler, but would page for a paused pod.

**Tests.** `TestAPodWithoutPowerPages` and `TestOnlyARackThatIsDarkWithItsSwitchPages`. In four virtual runs, a pod without power paged once, whether or not routes left it, and a paused pod and one whose agents were killed did not.

**A trap.** The first test still failed with the fix, because simulated senders did not report visits to hosts that do not run. They now do where a test asks for it.

**A first version paged again as power returned.** The finding turned into `restarted`, which is another alert, and each rack that was still dark took its place. It now keeps its cause, and the other racks get 5 minutes. The test is `TestRacksThatGetPowerBackOneByOnePageNoMore`.

**Cost.** A rack that is switched off without stopping its agents pages. One that is cut off from both fabric and collectors for over 20 s can page again when its reports arrive. The page names a host and no switch.
