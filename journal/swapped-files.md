# A revoked host's file for its former name went on working

**Found** by a review of [swapped names](swapped-names.md), with real collectors. Hosts `a` and `b` swapped names, and `revoke b` left `a.pem` working, which that machine had always used.
The same held if a later load gave a renamed host's old name to another machine, before the `revoke` or after it.

**Cause.** A certificate was tied to its machine only through the renamings of a name that no host has.

**Fix.** A load dates each name that a host loses, by the clock and by the newest certificate shown under it. A revocation lists those names as `formerly`, and covers their certificates up to those dates.
A file that the name's next holder is issued after the load works. So does one that the previous holder had used, unless the revoked host has shown one as old: that case is a swap that was undone.

**Tests.** `TestRevokingAHostCoversItsFileForANameThatAnotherHasNow`, `TestARevokedHostsFileStaysRevokedWhenItsFormerNameReturns`, `TestAfterASwapIsUndoneARevocationCoversTheOthersFileOnlyIfItWasShared`, `TestAFormerNameIsCoveredWhateverTheLoadsClockSaid`.

**Cost.** A healthy host is shut out too if it took over the revoked host's file, or got its own for that name before the load. If an older version made the load, any file for the name is covered until the `revoke`.
The list that `revoke` prints names the former names. A load that gives a name to another machine answers 1 s later.

**Wrong guess.** A revocation of its own for each former name would have outlasted `--lift`, and counted toward the cap.

**Two leads from the same review.**
- An older leader saves the settings without the reassigned names. The heir of a revoked name could then never report. The revocation's own date now stands in (`TestTheHeirOfARevokedNameReportsAfterAnOlderLeaderHasSavedTheSettings`).
- Each renaming of a revoked host adds a revocation. Past 10,000, even a lift was refused. Now only a request that adds to them is (`TestRevocationsThatLoadsTookPastTheCapCanBeLiftedAndRepeated`).
