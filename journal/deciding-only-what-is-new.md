# Deciding only what is new

In `1000-agents` five faults begin each second. A search looks back about 9 s, so it has 50 to 70 faults, and findings
name most of them already. It still tried each against the best explanation without it, which was 85% of its time.
Only a fault that had lasted and had 200 hits was spared, or a placed one in a crowd of standing faults.

Now a link that a finding names is not examined while it has no new hit, if the search has 8 named faults or more. It is
still fitted, so its hits stay explained. The examination of any other fault can still merge it into a switch.

## Options

Each row is `lab simulate --tests --faults 150 --every 200ms --warm-up 10s --seed 5` on that scenario's topology.

| a named link is examined again | the search's work, millions | the locator, of a core | named | p99 |
|---|---|---|---|---|
| Always | 644 | 50% | 150 | 0.87 s |
| If a fifth of its hits are new | 128 | 30% | 150 | 0.87 s |
| **If one hit is new** | 170 | 31% | 150 | 0.87 s |

None had a false blame. The rule of a fifth saves little more. It would also never again examine a fault that grows by
less than that in each search, so a second fault could hide among its hits.

A hit is new until a sample has had it with its present route. A report that only confirms a warning is therefore no
news, and one that brings a better trace is.

The limit of 8 keeps the rule out of searches that are cheap anyway. Of six scenarios of the virtual lab with that many
faults, four were played with and without it. Only `main-job` changed: it still names 64 of 64.

## Places of delay

On the real tape of [the-same-answers-sooner.md](the-same-answers-sooner.md), 1,183 of 1,497 vetoes were of delay, and
they had 95% of the veto's time. None of those findings was published. Each was vetted again every 200 ms.

Delay never pages, so a place of delay that has not changed now waits 2 s if its last veto was costly. That is counted in
suspects times hits, and not in time. It takes about 120 suspects, which a fabric with 4-way ECMP does not have.
The veto fell from 10.7 to 4.0 s on that tape, and the whole locator from 34.8 to 27.0 s. Every answer stayed the same.

## What failed

The real tape was also fed to the locator at its own pace,
with the computing time charged, and without the results of tests. That showed the exact changes well: 157 of 194 links
were named within 15 s before them, and 186 of 196 after. It could not rank smaller changes. With the time charged twice,
runs of like variants on a busy machine ranged from 108 to 177.

One variant gave the search for delay the budget of a crowd. What it postponed was then weighed again and again, and its
three runs named 128, 134 and 154, against 150 without it.

Another gave a costly search for delay the longest rest, 2 s. At the tape's own pace the locator was busy for 35 of 55 s
in place of 41, but it named the same 186, and cleared its backlog later. With the time charged three times it named 119
and 78, against 146 and 100 without it. A whole round of weighing then takes over 2 s, so the rest spares nothing.

## Where that leaves the real tape

With all of these changes, and at its own pace, 186 of 196 links are named within 15 s, with a median of 3.2 s in place
of 6.6. With the time charged twice it is still 185, in one run. Three times is too much, as the figures above show.
The tape begins just after a failover, with a backlog of 28 s. The scenario itself was not played again for this entry.
