# A resent part undid its upload's receipt

**Found** by an independent test of the [fix for reused upload ids](answers-to-parts.md), which caused it. A last part that was sent again during a slow commit got 409, "nothing is saved", though all was saved.

**Cause.** A part with new reports under a saved id starts a new upload. Both copies were in one batch, whose ids reach the store only at its end, so the second copy looked new.

**Fix.** The ids of the uploads that a batch has completed count as known.

**Test.** `TestACopyOfAPartInTheLastPartsBatchLeavesTheReceipt`.

**Cost.** One map entry for each report of a completed upload, while its batch is applied.
