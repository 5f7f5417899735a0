# Two callers with one upload id mixed their parts

**Found** by reading, during the [fix for reused ids](answers-to-parts.md). One caller's part replaced the other's, and both were told that all was saved. Agents draw 64 random bits, so it took scripts that count from 1.

**Cause.** The id alone named an upload.

**Fix.** The node that takes a part hashes the id with the caller's secret and its certificate's names, or with its address if it has neither. The store is unchanged. Keying by the reports' host was rejected, because a moved server's backlog names two hosts.

**Test.** `TestTwoCallersWithOneUploadIDKeepTheirPartsApart`.

**Cost.** An upload that is under way as the group reaches store format 7 gets 409 once. Callers that share the credentials and the address, and send no secret, are one caller.
