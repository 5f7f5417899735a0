# A backlog never crossed a slow link

**Found** by an independent test of the agents. At 180 kbit/s, an agent filled its link for ever and delivered nothing.

**Cause.** The client took a node that had not answered for a silent one, and sent copies to the other two. Three copies of a part took 35 s, and a collector gave a body 20 s.

**Fix.** Both ends go by progress. The client asks the kernel how much the node has acknowledged. While that grows, the attempt does not time out, and only the copy that has come furthest goes on. A collector gives a large body 20 s for each 32 KiB, and 110 s in all.

Two simpler cures failed on paper. A longer wait for each byte only moves the limit, and delays every failover. Never sending a copy while one flows would tie an agent to the one collector that is behind a slow link. So a second node still gets a trial of one second.

**Tests.** `TestCopiesOfAnUploadDoNotFillASlowLink`, `TestAnUploadLeavesANodeBehindASlowLink` and `TestASlowBodyIsTakenAndATrickleIsNot`. On real agents at 180 kbit/s, 81,618 of 81,618 flips were saved after 59 s.

**Cost.** Each trial shares the link for a second. A part needs about 20 kbit/s, and the largest single upload 40.

**What the fix broke.** An independent test showed that 128 slow parts held all of a node's places for a minute, and a healthy host's 40 kB waited. Room is now counted in bytes, and requests of up to 128 KiB have 32 MiB of their own: `TestSlowBacklogsHoldUpNoFreshReport`.

That only moved the limit, as the next test showed: 280 slow uploads of 124 kB held a healthy host's for 56 s, and a fresh request over 128 KiB still queued behind backlogs. Size does not tell slow from fresh.
A request that finds its room full now has its first 32 KiB timed. If those arrive within a second, it uses a third room of 32 MiB: `TestSlowUploadsOfAnySizeHoldUpNoneThatArrivesSwiftly`.
