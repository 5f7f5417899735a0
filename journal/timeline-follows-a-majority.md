# The timeline follows a majority of agents

**Problem.** If both clocks of all collectors [stood still in a pause](paused-collectors.md), the hits of that time lay in the future,
and passed for one burst. Going by agents alone had been rejected for two reasons. The first agent to call is set back before a second
can bear it out, and any two hosts could move a running fleet's timeline.

**Design.** Agents send their reading with every request. One that is over 2 s ahead gets 503 for up to 5 s, so it keeps its time, and
its search for a leader carries its reading to every node. The leader moves to the latest moment that most agents have reached. That
needs no agreement among them, which matters because a reading that waited in a socket is too low. Only addresses whose heartbeats were
taken in the last 10 to 20 s count, unless there are fewer than two. A new leader first waits 3 s to learn them. The timeline never moves back.

| Rejected | Why |
|---|---|
| A majority of the topology's hosts | It fails while half of the fleet has no agent |
| A majority of those who speak | Two hosts could be it, or one with many addresses |
| Followers move by themselves | They would then pass their agents on to a leader that is still behind, and it would set them back |
| Answering at once when most agents seem level | The requests that waited through the pause all seem level |

The client also had to stop believing slow replies. A heartbeat that waited through a short pause was answered with the old time, and
the reading fell back before any node had seen it. It now moves only as far as the round trip demands.

**Cost.** About 40 bytes a request. An agent whose own clock has gained over 2 s, as in a partition of days, waits 5 s once.
Pauses of under 2 s are not made up for. Agents of 0.4.0 give their reading only after a call has failed.

**Measured.** Nine real agents on kernel routers. The collectors were stopped, and the lab's clock held both of their clocks, so no real
virtual machine was used. One link dropped 1% of the probes for 3 s in the pause. Each row is one run.

| Version | Nodes | Pause | Result | Error of `from` |
|---|---|---|---|---|
| 0.4.0 | 3 | 10 s | No finding | |
| This | 3 | 10 s | Named, after two shortlists that had the link | 0.02 s |
| This | 3 | 60 s | Named, after one such shortlist | 0.00 s |
| This | 1 | 10 s | Named | 0.01 s |

The first rig dropped with nftables, which takes whole trains, and 0.4.0 listed that fault in all three runs. So it did not show the bug.
There, this version named the link once and listed it four times. In a sixth run, with three nodes and 60 s, `findings --json` printed no
JSON 15 s after the pause. Its output was not kept, builds shared the cores, and two later runs of that size did not repeat it. The cause is not known.

## A step of the clocks moved `started`
A finding was dated whole at each save. Fixing its offset when it opens was [rejected before](clean-after-a-clock-step.md), and would
leave `last_seen` an hour off for as long as a fault stands. Now each end keeps the clock under which it was first saved. The leader does
that as it commits, so it holds for any locator. `between` could then miss a finding whose ends have different offsets, or see it last an
hour. It now searches once for each era, between the least and the greatest offset, and judges such a finding only by the timeline.

## A lone restored node leapt by 2 h
Its backup said that its clock was 2 h slow. "The clock is now right" and "it is still slow, and 2 h have passed" read alike, and with no
agent and no other node nothing can decide. The node now takes the earlier moment, unless that lies before the backup's end. That is the
safe error, since agents can now move a timeline ahead, and nothing moves it back.
