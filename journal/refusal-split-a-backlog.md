# A refused report made a backlog go part by part

**Found** by the project itself, which [admitted](backlogs-saved-whole.md) it. If the agent's disk was rolled back in the midst of such a delivery, part of a merged report could be doubled or lost.

**Cause.** The agent found a refused report by uploading halves, and each good half was saved at once. Merges rely on the collectors knowing all of a run's held reports or none. Small backlogs had the same flaw, which the documents did not say.

**Fix.** The halves go as a middle part of an upload that never ends, so they are checked and not saved. The rest then goes as one new upload.

The first version tried the halves under the real upload's id, to spare sending the good parts again. That could lose reports: a late copy of a trial would replace a staged part with half of it.

**Test.** `TestHeldReportsAreSavedTogetherThoughSomeAreRefused`.

**Cost.** Such a backlog crosses the link about twice, and one trial part stays staged for an hour.

**Left.** A group with a member of 0.4.0 takes no parts, and to wait for its upgrade would hide faults meanwhile. An upload past the limits of 512 parts or 128 MiB also goes part by part.
