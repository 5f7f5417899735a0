# Testing a switch in batches

**Problem.** A new rack has dozens of cables, and `verify` took one. A fifth test at once got a 409 after 20 s.

| Where a long test's state lives | Verdict |
|---|---|
| In one long request | No progress, and a failover 25 minutes into 30 loses it all |
| In a replicated job on the leader | Survives both, but needs a store format, a list of jobs and a way to cancel them |
| **With the caller, who asks for the next few cables** | Chosen. Any leader takes the next batch. The loop is written twice, for the command and the page, and ends when its caller does |

**Side by side.** On FRR routers, beside a 1% fault, four uplinks of one leaf were tested at once. The harmed one was found, but two of the three healthy ones were
`untested`, since the tests had used up each other's answers from the switches. Such a cable is now tested again alone. In the next run all three were clean, and the
switch took 82 s in place of 9, with the full-size bursts that had been added meanwhile, on two saturated cores.

**Several passes.** The page takes a cable's last test as proof of its repair. So a cable that fails once is left out of later passes, or an intermittent fault would end as clean.

**`--size`** adds a burst and does not replace the usual ones. A test of only short probes would be saved as clean, and would then pass for the repair of a fault of long ones.
An older agent ignores the size, so an agent now says that it heeded it.
