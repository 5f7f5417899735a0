# A lagging node saved a host's old name

**Found** by an independent test of the collectors. A follower with a hung disk filed reports under the name from before a load.

**Cause.** The leader checked by which revocations a batch had been let in, but not by which names.

**Fix.** From store format 7 on, the batch's tag covers renamings too. The first attempt covered the whole history, and failed `TestEveryNodeGivesAgentsTheLeadersAnswers`: each removal of a host cost followers a 503.

**Tests.** `TestAFollowerThatHasNotHeardOfARenamingSavesNothing`.

**Cost.** An upload that crosses a renaming is sent again.
