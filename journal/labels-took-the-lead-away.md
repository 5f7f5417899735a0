# Labels could cost the leader its lead, and act on a terminal

**Found** by an independent test of the API, once. On three collectors it repeats: a `PUT` of labels with 30 MiB of `&` took the leader to 4.1 GB, and it lost the lead. The next request did the same to the next leader.

**Cause.** The request was limited to 64 MiB, but what is saved is JSON again, in which `&` takes six bytes. The change of 240 MB held up the log for longer than an election.

**Fix.** Labels are limited to 64 MiB as they are saved, and a string to 4,096 bytes. The same two requests are now refused within 0.5 s, at a peak of 0.4 GB.

**Not chosen.** A lower limit. Plain labels of 58 MiB are saved in 3.1 s, at a peak of 2.0 GB and without an election, so that would refuse what works today.

**Controls.** A topology's names can have no control characters, but labels can, and `topology show` and `topology import` printed them raw. Both now spell them out, which also covers labels that are already saved.

**Tests.** `TestLabelsAreLimitedByTheirSizeAsSaved` and `TestTopologyShowSpellsOutControlsInLabels`. **Cost:** a label with a line break comes back from `topology show` with `\n` in its place.
