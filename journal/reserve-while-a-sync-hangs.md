# A crash lost the reports that came while a sync hung

**Found** in the project's known issues, as `agent-disk`.

**Cause.** Once a call on the spool's log had hung, the agent made no other call on the disk. But a disk whose syncs hang usually still takes writes into the kernel's cache, and that outlives the process.

**Fix.** Writes to the reserve file have a limit on waiting of their own, and go on without a sync while another call hangs. So up to 256 KiB of reports outlive a crash of the agent, as on a full disk.

**Test.** `TestAReportOutlivesACrashWhileSyncsHang`, which is the case that was expected to fail until now.

**Cost.** On a frozen file system, delivery waits once for 5 s more.

**What is left.** A frozen file system takes no write at all, and a loss of power empties the cache. A report is then nowhere but in memory, so nothing in the data directory can save it. `TestAReportOutlivesACrashOnAHungDisk` now shows that case, and is expected to fail.
Mapping the reserve into memory would not help, since the first write to a clean page waits for the thaw too.
