# How the planner sets rates

## The problem

Every directed port needs the target (36,000 probes/s), and probes are the cost. On even racks an even mesh does it.
On uneven ones it does not: a rack of two hosts has as many uplinks as a rack of forty. At 36,000 probes/s per host, an even mesh
left the thinnest port of five test fabrics with 2,250 to 13,700.

| Fabric (16-way ECMP) | Racks |
|---|---|
| A, 40 hosts | `[[8,8],[8,6],[8,2]]` |
| B, 64 | `[[16,12],[12,8],[16]]` |
| C, 24 | `[[8,8],[8]]` |
| D, 944 | three pods of 16 racks, 2 to 40 hosts each |
| E, 4,035 | three pods of 69 racks, 1 to 40 hosts each |

## Options

Mean probes/s per host:

| Option | A | B | C | D | E |
|---|---|---|---|---|---|
| Even mesh, scaled until the thinnest port has the target | 295,579 | 94,500 | 207,000 | 288,306 | 576,000 |
| Iterative scaling from the even mesh, raising only (`thrift` 0) | 114,506 | 70,719 | 145,571 | 60,430 | 69,833 |
| The same from e^-2 of the even mesh | 105,365 | 60,349 | 136,097 | 44,168 | 43,733 |
| From e^-4 | 104,146 | 59,381 | 134,815 | 44,156 | 43,731 |
| **From e^-8** | **103,678** | **59,245** | **134,618** | **44,154** | **43,731** |
| From e^-16 | 103,679 | 59,243 | 134,614 | 44,154 | 43,731 |
| Lower bound: the same demands as a linear program, solved by GLPK | 103,059 | 58,925 | 133,942 | 43,934 | 43,513 |

The rows between the first and last differ only in the constant `thrift` in `internal/plan/solver.go`. The first and last were
throwaway calculations on the planner's own model. The scaled mesh does not even keep a port watched with a host gone, and it ignores the cap.

The chosen solver is within 0.6% of the bound, and 0.5% of that is its deliberate margin. It is about 130 lines and needs no library.
A simplex solver would also have been the wrong tool: its answers lie in corners, with most pairs of racks at their least rate,
while telling links apart wants traffic spread out.

## Telling links apart

If all of a link's probes also cross another link, a fault on either looks the same. So each port demands that half the target
avoids each link that its flows are forced through. "With any one host gone" is the same demand with a host as the rival and the whole target as the need.

With three pods this was free: A, B, D and E got the same totals without the demand. With two pods (C) it costs 22%
(110,512 without, 134,618 with). Without it, one port there had only 67 probes/s that avoided its rival, so a 2 s fault could not have been placed.

**Wrong guess: only adjacent links matter.** The first version (f7c0969) looked one device ahead and one behind. A path-by-path count on
3,000 random fabrics found rack uplinks with 24 to 208 probes/s that avoided a link three hops on: with two pods, paths fan out over the spines and meet again
at the other pod's switch of the same plane. `forced.go` now follows every forced trunk, and all 1,500 Clos fabrics of that run pass.
Links that are likely but not forced are not looked at. In 5 of the 1,500 arbitrary graphs, only 17% to 24% of the target (then 30,000) avoided such a link.
In 5 of 1,500 Clos fabrics it was 26% to 38%. The test's own 300 fabrics do better, so it asks for half in a Clos and a quarter elsewhere.

The rival is a link, not a switch. In 22 of those 300 fabrics some port has too few probes that avoid another switch, as when a
host in one of two racks hears almost only from the other. A fault of that whole switch also harms probes that never cross the port, and those tell the two apart.

## Speed

| 4,000 servers | Unknowns | Time |
|---|---|---|
| One rate for each pair of racks | 43,264 | 3.75 s |
| Racks with the same uplinks and size share rates | 42 | 8 ms |

At 40,000 servers the first would have 4.3 million unknowns. Sharing is exact, since swapping two such racks changes nothing.
It needs no notion of pod or tier, so odd fabrics are only slower: 400 missing uplinks at 4,000 servers take 1.8 s.

**Wrong guess: bounded pull makes impossible demands harmless.** A one-host rack cannot fill 16 uplinks under the cap. The rates came out right,
but demand and cap pulled against each other for the solver's whole budget, round after round. `plan` took 16.8 s for 38,000 servers in racks of 1 to 40, and 1.2 s for E.
Trimming a demand to what the cap allows, and asking a starved port for no reserve, brought planning to 3.4 s and 0.27 s.

Beyond 160 kinds of rack, neighbouring sizes are planned alike. Those 38,000 servers then send 47,528 probes/s each, against 43,731 in E, which has the same mix of racks and is planned exactly.
Part of that gap is coverage.

What remains is finding each flow's links, twice: 22,000 flows of about 700 links at that size. It grows in step with the fleet (0.39 s for E, 3.8 s for 38,000 servers,
on 4 busy cores), and stops growing at 160 kinds. Doing it on other cores, ahead of the rest, halved both. Keeping the first pass's answers would take 240 MB, and
translating one flow's links to another's needs a case for racks that carry transit. I built neither.

## Links that nothing can tell apart

The scorer, the locator and `plan` need the links that every path crosses together. There are 500 million paths at 40,000 servers.
`topology.Twins` gives each bundle a random weight, and sums the products along paths with one pass per destination rack. Equal sums mean equal sets of paths.
It takes 0.9 s at that size, and agrees with a list of all paths on 500 random graphs.

## The target

30,000 probes/s gives five hits in 99.99% of floor faults. The locator sets aside a fault's worst instant, so that a congestion burst convicts nobody,
and needs about seven. 30,000 gives those 99.9% of the time, and 36,000 99.99% (calculated). The cap rose with it, from 250,000 to 300,000,
so that two hosts can still fill 16 uplinks.

## Headroom

With every port planned at 36,180, the thinnest of a 1,000-agent lab got 35,605 over a minute. I suspected the hash, but ports between switches already have 6% or more in reserve.
It is the downlinks. A host is visited by 999 senders, each on its own period and phase, so each fits one visit more or less into the minute. That scatters the sum by
sqrt(999/6) = 13 visits in 2,700, or 0.5%, and the lowest of 1,000 such draws is 1.6% short, as measured. Only synchronized senders could avoid it. Ports are now planned 2% higher.

No plan helps the uplink of a host whose agent is dead or paused: nobody else can send on it. Five such seconds in seventy are 7%.
In a run of `1000-agents`, all 33 ports under 36,000 were such uplinks, and the thinnest downlink got 36,259.
