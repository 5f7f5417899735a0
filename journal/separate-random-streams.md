# Separate random streams in the virtual lab

## The problem

A virtual run repeated only while the code stood still. All machines shared one generator, all faults another, and
each goroutine fed its maps, selects, timers, children and `math/rand` from one stream. In a trial, one empty goroutine
in `collector.Run` failed both `two-floor-faults-one-pod` and `siblings-one-after-another`. About 0.9% of random runs
fail gravely, so nearly every redraw of CI's 360 failed, for a bug that the change had not caused.

## Options

| option | result |
|---|---|
| Streams for machines and packets only | Both scenarios passed with the empty goroutine, but only one kept its truth log |
| Named generators passed through the product | Not built. It misses Raft's draws and the runtime's, and each new draw could forget it |
| A stream for each calling function | Not built. Closures are numbered, so a new one renames the others |
| The derivation below | Chosen, and fixed before any run |

| what | follows from the seed, and |
|---|---|
| A wake-up or stall | the machine, and when the tick was due |
| A frame's fate and transit | its five-tuple, the time, and how many frames had both the same |
| A queue or a burst | the fault and the link |
| A process | its machine's name and its life |
| `math/rand/v2` and `crypto/rand` | the process, the file that draws, and that file's earlier draws |
| Maps, selects and timers that are due together | the process and the time |
| A connection's port | the process, the destination, and their earlier connections |

A burst drew its state whenever a packet looked, so a stream of its own would not have been enough. It now draws
exponential spells, which is the same Markov process. The scheduler looked at its global queue on every 61st turn,
which made the order depend on how many goroutines had run. It now looks when the local queue is empty.

## What was measured

`TestVirtualRunsIgnoreUnrelatedCode` builds the lab again with idle goroutines, a map, timers and selects in the agent
and the collector, and a new route. On one in-band scenario, the truth log, score, findings, story and collector's log
are the same to the byte. It takes 10 s. The parts were not measured one by one, the test was not run on the old
streams, and old and new were not compared on undone fixes.

## What still redraws a run

- A request that something waits for takes virtual time, and moves what follows.
- A new draw moves the later draws of its file, and renaming a file that draws moves them all.
- A large map with pointers as keys is ordered by addresses.

## What it costs

Two iterations of one map within 134 ms usually have the same order now. A bug that needs them to differ shows only
in unit tests and real labs.
