# Admitted losses and impersonations that stay open

The project's own documents admit all of these. Each cure below was worked out on paper only, and none was built.

**A crash on a hung disk loses waiting reports** (`TestAReportOutlivesACrashOnAHungDisk`). An agent that can reach neither a disk nor a collector has nowhere to keep them. A full disk now has [a reserve](a-reserve-for-a-full-disk.md).

**A rollback doubles reports once earlier runs fill the spool** (`TestARollbackDoublesNothingThoughEarlierRunsFillTheSpool`). [No bounded spool](backlogs-saved-whole.md) can keep any number of runs apart.

What a revoked host could still do has [its own file](what-a-revoked-host-kept.md).

These have no test, because there is no right answer to expect without a new feature:

- A restore undoes later revocations. They were only on the disks that were lost.
- Revocation lists of an outside authority are not read. That needs a new input.
- `operator.pem` acts under any author's name. One shared file cannot tell people apart.
- `probe --listen` authenticates nobody. It runs without a fleet, and so without credentials.
