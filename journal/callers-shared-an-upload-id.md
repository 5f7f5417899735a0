# Two callers with one upload id mixed their parts

**Found** by reading, during the [fix for reused ids](answers-to-parts.md). One caller's part replaced the other's, and both were told that all was saved. Agents draw 64 random bits, so it took scripts that count from 1.

**Cause.** The id alone named an upload.

**Fix.** The node that takes a part hashes the id with the host that the caller holds, or with its certificate's names. The store is unchanged. Keying by the reports' host was rejected, because a moved server's backlog names two hosts.

The first version went by the secret, or else the address. That broke a client whose parts come over several connections with secrets of their own, which the API allows: 0 of 1,300 backlogs were saved.

**Tests.** `TestPartsOfACallerThatHoldsNoHostMayComeFromAnywhere` and `TestTwoCallersWithOneUploadIDKeepTheirPartsApart`.

**Cost.** An upload that is under way as the group reaches store format 7 gets 409 once. Callers of the shared file that hold no host still share their ids, so those must be random, as the API says.
