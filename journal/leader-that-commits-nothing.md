# A leader that commits nothing

An independent test of the collectors found three leaders that stayed, or went too late, beside two sound nodes.

## Behind an MTU black hole
Heartbeats passed and entries did not, and Raft checks only that a majority answers. Nothing was acknowledged for as long as the test ran.

A timeout on commits would not do: on the documented links one entry may [take 30 s](slow-links.md), and each new leader would start over. So a leader whose commit index stands still asks the others how many bytes have arrived, and how long their write has taken.
It steps down after 4 s in which no majority got nearer. Bytes of a request that broke off are taken back, so a transfer that keeps starting over does not count. The sender cannot measure this itself, as its socket takes megabytes at once.

A handover cannot work here, since the successor must first catch up. And the old leader has the longest log, and its votes are small, so it would win again. It therefore stands in no election for 2 s.
It first named the voter that had saved the most as its successor. An independent review saw that two nodes on one side of the hole would then name each other for ever, so it names one that lacks the entries.

## A hung disk beside middling ones
A leader gave way only to a node whose writes took under about 0.11 s. Beside disks of 0.13 s it stayed, however long its own hung. It now also gives way to one with under half its delay.

That passed the case, but its unit test failed once, with followers at half a second a write. Raft drops a handover after 350 ms, and so slow a follower had not caught up by then. A leader whose handover fails now steps down as above.

The lead then moved in all 9 runs of the case, but in 4 the fault that it plays across the handover ended as a list of five links, the right one among them. That is a second bug, and still open.
A plain stop of the leader 0.3 or 0.6 s into a fault of 30 hits shows it too, on 0.3.0 in 2 of 2 runs and now in 1 of 2; from 0.9 s on, in none of 6. Its cause was not found. CPU load was the first guess, and the handover the second.

## One that cannot be called
Its heartbeats still arrived, so the followers' timeout began only once it had given up: 0.8 to 1.2 s in all. A leader now gives up after 450 ms at most, and tells the voter that has saved the most to stand at once.
Nine failovers took 0.38 to 0.45 s.

The tests are in `resign_test.go` and `handover_test.go`.

## Cost
A leader may step down up to 250 ms sooner when it hears nobody. If a majority's disks hang for 14 s, queries now get 503, where the leader used to answer them.
Behind a black hole the failover takes about 4.5 s, not 0.7. Followers of 0.3.0 do not say what has arrived, so beside them a leader stays as before.
