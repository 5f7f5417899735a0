# The test of equally slow disks made them unequal

**Found** by CI, once: `TestALeaderStaysWhileAllDisksAreSlow` failed on code that had just passed.

**How it showed.** With 40 to 80 copies at once on four busy cores, it failed in 2 of 1,040 runs. Both logs have the line
"handing over", so the first guess was wrong: no run lost its term to an election.

**Cause.** The test slowed a disk by holding the log's lock for 500 ms, again and again. A write then waits for the rest
of one turn, and usually for a second one, since Go's mutex lets the holder take it again. Of 8,400 writes that took
100 ms or more, two thirds took 0.9 to 1.1 s, and 15% took under 0.5 s. A leader counts as strained after two or three writes.
Where a follower had drawn short ones, its disk was in truth twice as fast, and the manual says that the leader then
hands over. In 640 runs the ratio of the two delays went down to 0.53, and a follower's strain to 0.13, where 0.5 and
0.1 hand over.

**Fix.** The test is replaced. It adds a fixed time to each write: 1 s on all nodes, 0.5 s on all, or 1 s on the leader
and 0.8 s on the others. Any end of the term still fails it. It passed 1,500 of 1,500 cases on the same busy cores.
It fails if the leader gives way to any follower, or to one that is a tenth faster.

**Not done.** The leader could ask that a follower stays faster for several seconds. That would spare a rare handover
among disks that are slow by turns, which costs a second or two and no answer. But every handover from a disk that is
truly slow would come that much later, and all commands wait for that disk meanwhile.

**Cost.** The log has one field that only tests set.
