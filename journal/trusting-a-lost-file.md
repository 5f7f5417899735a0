# `--trust-disk` trusted a file that it had set aside

**Found** by an independent test of the collectors. A and B saved 500 reports while C was cut off, and all lost power. B and C were started with `--trust-disk`, each on its own disk.
One bit of B's `state.db` was bad. B set it aside, voted for C, and all 500 were gone, although A came back sound.

**Cause.** The flag says that the disk is the one that the node stopped with. The node went on believing that after it had emptied the disk itself.

**Fix.** The flag does not count while the directory has a `state.db.corrupt` or a `log.db.corrupt`. The node says so. Since that goes by the file, a second start does not get round it.

**Test.** `TestTrustDoesNotCoverAFileThatWasSetAside`.

**Cost.** To go on without the others, the operator must first move such a file away, even an old one.
