# A lab in virtual time

A wrong place showed in one random run of 20 to 40, so telling two locators apart took hundreds of runs. A real run holds 4 cores for 40 s, spoils its neighbours, and never repeats.
Replaying recorded reports took a second a run, but a recording cannot answer a locator that orders tests.

| option | 1,000 random runs | repeats | answers tests |
|---|---|---|---|
| The real lab | 50 core-hours | No | Yes |
| Replay | Minutes, after those 50 | Yes | No |
| A model of the agent, as in `lab simulate` | Not measured | Yes | Only by a second copy of each rule |
| **The real agents and collectors in one `testing/synctest` bubble** | About 4.5 core-hours | Yes | Yes |

The floor is the product's own work: building, carrying and reading each probe. The bubble removes the waiting and the system calls, and nothing else.

## Making it repeat

A bubble fixes the clock, not the order. Go draws random numbers for maps, selects and timers that are due together, preempts by real time, and reorders goroutines around a collection.
`internal/lab/virtual/build.sh` edits six files of the runtime for that, and garbage is collected only when everything is at rest. Each goroutine has its own stream of random numbers, so a change in one process leaves the others' draws alone.
`TestVirtualRunsRepeat` holds it to the byte.

A run that repeats hides whatever depends on timing. In two timings of the 20 scenarios that were written for the known kinds of wrong place, the locator of 0.2.0 passed in one and failed in the other for two of them,
and had a wrong place in 14 of the 40 runs. Hence `--variant`, and stalls of up to 20 ms, without which congestion is too easy to tell from loss.

## The network of the collectors

TCP is a pair of pipes with a timer that doubles. Three things were missing at first.

| | how | what it leaves out |
|---|---|---|
| In-band control | Each write sends one packet over the fabric, and one back, and is sent again until both arrive | A write of 16 KiB is 11 packets on a wire, so it meets loss less often here. There is no congestion window |
| Lost acknowledgements | The server's first flight passes, which completes TLS 1.3, and nothing after it | The real lab's proxy also hands each request to every node |
| Power loss | A kill behind a partition | Unsynced writes, since the store writes to real files and a sync takes no time |

Power loss showed a flaw in partitions: the close of a killed process crossed them at once, and a dial to it was refused where it should time out.
A full or corrupt disk stays with the real lab. One process cannot fill the disk of just one of its nodes without a seam in the store that only this lab would use.
