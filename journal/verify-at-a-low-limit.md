# `verify` takes minutes at a low limit

**Found** by an independent test of upkeep: at `--max-mbit 40`, the test of a link that returns from a drain takes over two minutes, where it took under one before longer probes were ruled out too. **This is still open.**

**Cause.** The rotation may take 80% of the limit and tests keep to 88%, so a test gets 8%: 2,600 routine probes a second from each host. In the played fleet, an uplink of a rack with two hosts takes 132 s, and one with four hosts 77 s. Of the 132 s, 25 go to the first burst, 6 to the sweep, 56 to full-size probes, 34 to long ones and 8 to medium ones. The rack's hosts send at their allowance throughout.

**Weighed, and not built.**
- Rounds could leave out the five-tuples beside the cable while nothing is lost. Those take 17% of the rack's allowance, so the test would still take about 110 s, and a round with loss would lack its controls.
- Fewer probes would break the promise that a floor fault in any band of lengths shows.
- The hosts of a test could thin their rotation from 80% to about 69% of the limit while it runs. By calculation that gives a minute. It needs a new order to agents, and watches those hosts' other links less closely meanwhile. It is the cure to try.

**Test.** `TestAHealthyUplinkIsCleanWithinAMinuteAtALowLimit` is expected to fail.
