# A crash on a full disk lost an agent's waiting reports

**Found by** a reading of the known limits. It takes a full disk, collectors out of reach, and a crash or a restart.

**Cause.** After a failed write, reports were kept only in memory.

**Fix.** The agent takes 256 KiB of blocks in advance, in `spool.reserve`. While the log cannot be written, sealed reports overwrite those, and the next run reads them with the log.
It is a file apart, so writes to the log still fail and `DISK FULL` still shows. Only sealed reports go there, so a stale copy can only repeat an id.

**Tests.** `TestAReportOutlivesACrashOnAFullDisk`, `TestDeliveredReportsGiveTheReserveBack`.

A review found that one restart on a disk that was still full left the reserve no room (`TestTheReserveTakesMoreAfterARestartOnAFullDisk`).

**Cost.** 256 KiB on each host. An older agent ignores the file.

## What stays, and why

| case | why |
|---|---|
| More than 256 KiB waits; the disk was full at the first start; the file system copies on write | No blocks are to be had. A reserve for a whole backlog and its merge would triple the folder |
| The disk hangs or fails | No place outlasts the process |
| A rollback, once earlier runs fill 2.5 MB | Any prefix of the runs may have been delivered, and the disk does not say which. Exact counts for each prefix take room for each run, so no bounded spool has them |
| A rollback while a backlog is saved part by part | Beside a collector of 0.4.0, or past an upload's limits, the collectors cannot take it whole. Holding it back would keep all later reports from them, to guard against a rollback within those seconds |
