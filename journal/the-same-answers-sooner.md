# The same answers, sooner

With 1,000 real agents on 20 machines, the leader named 206 of 300 floor faults in time. Its locator's one goroutine
was never idle. A change that alters no answer cannot redraw CI, so those came first.

## How it was measured

`bench/replay` plays a tape, times the locator's calls, and prints a digest of every finding and order of every step.
Two builds with one digest have given the same answers. The tapes were these:

- **real**: the 67 s of that run's second leader.
- **floors**: `lab simulate --tests --faults 150 --every 200ms` on that run's topology, 57 s.
- **small**: a random run of the real lab, 46 s.

A real tape says at which of its questions the locator was told to pause, so a change must also ask the meter as often
as before. That rules out some savings, but it keeps the proof exact.

## What the profile showed

The guess, from the virtual lab, was the search. On the real tape it took 22 of 84 s, and **the veto took 39 s**. The
veto cannot pause, so it also held up the tests. Nearly all of it went to findings of delay that were never published:
the tunnels between the machines delayed about 300 trains a second. Each had 320 suspects. The veto worked out each
witness's chance of crossing each suspect about eight times, and `Crosses` took 27 s in all.

## Each change

The figures are seconds in the locator on the real tape. Each is one run on a busy machine, so 2 s are noise.

| change, added in turn | all | the part that it is for |
|---|---|---|
| None | 84.5 | |
| Each way has a filter of its links and switches, and each end's cable is in a packed table | 82.0 | |
| The veto works out each chance once, and counts shared sites in arrays | 57.3 | the veto, 38.7 to 14.5 |
| It reads surveys only for a suspect that enough witnesses share | | `lopsided`, 2.8 to 1.0 |
| The search remembers logarithms by their arguments | | `Log1p`, 4.4 to 2.6 |
| `Site` has no padding, so maps hash it in one piece | 47.7 | choosing controls, 3.6 to 2.5 |
| A `Sheet` sorts the links of untraced ways once for a search or a veto | 44.6 | columns, 4.5 to 2.0; suspects, 2.5 to 1.7 |

From the fourth row on, the replay had the collector's `GOGC=300`. The floors tape fell from 39.0 to 33.1 s, and the
small one stayed at 10 s. All three digests stayed, and so did every finding of eight fresh virtual runs.

## What failed

- **A hash table in each untraced way**, of its links and switches. It was part of the second row, and gained nothing.
  A call took 55 ns, nearly all of it waiting for memory. The tables of 2,550 ways came to 25 MB, so each look-up still
  missed the cache. The `Sheet` reads the same numbers in order.
- **Remembering each column's last four fits**, by the exact intensities of its hits. It answered 7% of the fitting on
  the real tape and 14% on the small one, and cost about as much. A stray trace puts most hits in most columns, so any
  change of a fault reaches them all.

## A second round

These left the digests as they were too. The machine was quieter, so only the parts compare with the first table.

| change | its part of the real tape, in seconds |
|---|---|
| The sums of the commonest class of hit stay in registers | `fitRates`, 3.2 to 2.0 |
| A confirmed load works out all links after a dozen, and not after 200 | `Load.Link`, 3.4 to 1.8 |
| Pairs of hosts are numbered once for a search, and `covers` asks about no stray trace | not measured apart |

The dozen then became a count of the links weighed, since one link costs from a 160th to an eighth of all at 4,000 hosts.
Switches that do not lead to the link are left out, and the links of a survey's group share their logarithms.
Those three took the floors tape from 15.4 to 14.6 s, and its inputs from 1.9 to 1.7 s.

Each change of one link's weight used to drop the untraced ways of all pairs of racks, which are 40,000 at 4,000 hosts.
Now only those that have the link are worked out again. Their bound rose from 8 to 16 million links, since such a fleet
has 12 million. That gained little on 60 s of a simulated lived-in fleet of 4,000: `walk` fell from 4.2 to 3.7 s, and
the whole locator's 58 s did not move. The digest stayed.

A table of the untraced ways in place of a map, and a flag for a rack to which every switch has a way, gained nothing on
26 s of a lived-in fleet of 4,000. `Trace` took 2.5 s without them and 2.4 s with them, so they were left out.

## More cores

The search was made to fit each round's sites on up to four cores. Only the arithmetic moved, and results were taken in
order, so the digests stayed. On the real tape's first 35 s it gained nothing: 13.9, 11.9 and 11.9 s without it, and
12.0, 11.8 and 12.4 s with it. After the other changes, only 1.1 s of fitting came in rounds large enough to share, and
the caller's own core did half of that. The commit "infer: fit a round's sites on up to four cores" has the code.

The rest of a search asks the meter, whose caches make each answer depend on the questions before it. Separate groups of
suspects can be decided at once only when the meter gives a snapshot.

Laying traces on other cores was not built. `Fabric.Trace` is a quarter of the intake on the floors tape, and a ninth of
all on a lived-in fleet of 4,000. It too reads what the traces before it have taught.
