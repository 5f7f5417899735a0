# The history checker

## Problem

Reports must never be lost, repeated, or seen and later gone. The collector's own tests share its author's picture of what can go wrong.
So the recorder, the checker and the nemesis were written from the API and the promises alone, and ran before their author read the store
or the replica. [history.md](../docs/history.md) says what they do.

## No search for a linearization

A general checker searches for an order of operations, and is slow on millions of them with open outcomes. It is not needed here, and none was tried.
Reports never change and the collector numbers them, so the final list *is* the only possible order. Every page must be a piece of it, and a last
page must reach whatever was acknowledged or seen before its query began. That is one sort and one pass. Revisions do the same for findings.

The recorder speaks HTTP itself. The product's client hides which node answered, and follows the leader, so it would never ask a deposed node.

## Does it find anything?

A clean verdict means little until the check has failed on a broken build. Each of these is one changed line, built with `go build -overlay`.
Each run had 100 random faults on three nodes.

| Build | Runs that caught it | As |
|---|---|---|
| No fsync | 1 of 1 | 1,075 reports lost |
| No de-duplication | 1 of 1 | 7,621 repeated |
| Reads trust Raft's lease instead of asking a majority | 3 of 3 | 1, 35 and 2 stale answers |
| A restarted node trusts its disk; random rounds only | **0 of 3** | |
| The same, with ambushes | 3 of 3, by round 19 | 189 to 1,422 lost |

The fourth row was the wrong guess: that overlapping random faults would soon deal any order that matters. An old disk loses reports only if a follower lags,
*then* the other follower is rolled back, *and* the leader is out of reach. Those three runs had rollbacks and partitions aplenty, and passed a build
that loses data. The plan now deals that order on purpose. The first two builds are tests; the others depend too much on chance or on the replica's text.

## What it found

No run lost, repeated or changed a report, or gave a stale answer. The failures were all about findings and time.

- **Findings 20 s late while leaders changed every second or two.** Each new leader read 90 s of reports again, and was deposed before it reached the present.
  The replay is now bounded (214004a). The same seed then gave 7.0 s.
- **3 to 5 s to check a 130 MB file after real power loss,** which made outages of 6.7 to 9.9 s. The file was faulted in page by page. Read in order
  first (d6fd8e7), 550 MB takes 1.2 s. Only separate machines showed this.
- **A false delay finding after real clock steps.** Real agents reported 21 to 29 ms of delay at each `date -s`, because kernel timestamps from before the step
  were read after it. The lab's clock seam could not show this at the time. After the fix, 16 steps gave 16 labels and no late probe.
- **Two connections per agent in a storm.** The leader's descriptors went from 4,017 to 8,013, and the handshakes made a p99 of 1.1 s. With one (4cadea1) it is 0.44 s.
- **One shortlist where a single link was due,** in the second run on separate machines. All 30 losses crossed one link, and the finding also listed the two
  links that feed it. Feeding the same reports to a locator offline names the link, at ten different moments of takeover. The cause is not known.
  It did not come back in 498 more troubles on the same release, with 15 power losses of all nodes, nor in 279 on a later build.

## Gaps of over a second

Two of 207 leader losses left one. The likely cause is a split vote: both followers stand within a round trip, each votes for itself, and both wait out a second timeout.
Those two runs were not traced, but nodes that are 10 ms apart show it often (`BenchmarkElection` in `internal/collector/replica`).
Now the candidate with the longer log, or else the higher id, stands again as soon as it sees the other's request.

| 300 elections each | Median | Over 1 s | Longest |
|---|---|---|---|
| Before | 567 ms | 17 | 1,417 ms |
| After | 562 ms | 0 | 821 ms |

Shorter timeouts after a failed round would do too, but could keep distant nodes from ever finishing one, so they were not tried.
The benchmark first showed 28 slow elections after the change. It had let the old leader's last heartbeats through, half a second late.

## When followers began to acknowledge

The recorder took whichever node acknowledged for the leader. Once followers relayed, faults meant for the leader hit any node, and the check passed with failovers of 17 ms.
Replies now name the leader. Requests also start at a random node, or the relay would hardly be tested.

## A rule that was wrong

One of the first twelve long runs failed for a missing finding. Two links in a row had had troubles 3 s apart. The first explained 18 of the second one's 30 hits,
and the other 12 all shared two links, so the locator gave a finding without a single link, as it should. The rule had demanded more than the evidence held.
Keeping troubles apart would have hidden the case. Instead the recorder works out whether a trouble's own hits isolate its link, and only if they do not may a
shortlist with that link pass. That rule did not excuse the shortlist above.

## Orders, upgrades and slow failures

| To cover | How | Not chosen |
|---|---|---|
| Revocation | A new certificate every few seconds, never lifted, sends one saved report again to random nodes | Lifting: a lost request can arrive late, and then nothing is known |
| Pauses | Two hosts are paused and resumed, and send 25 heartbeats a second. An unanswered order leaves 15 s unjudged | |
| A slow disk | seccomp hands each sync to the lab, which holds it for 0.5 s | Freezing the file system, which stays frozen if the lab is killed; a cgroup, which changes the machine |
| Flips in an open file | The node is restarted when the fault ends | Leaving them: damage that nobody has met would add up to a majority of disks |
| A day apart | Clients send merged hits and tallies of a day | The first version kept the hits' paths and had no tallies, as no agent does. The locator made some 20 shortlists of one such backlog |

Broken builds, one run each at 100 reports/s:

| Build | Faults | Verdict |
|---|---|---|
| A starting node counts as a witness | 20 on five nodes, with an ambush of two disks | 27 lost. A seed that dealt no such ambush passed |
| A leader gives orders without asking | 24 pauses | 3 disobeyed |
| A slow disk never hands over | 1 | unavailable |
| The leader ignores by which revocations a batch was checked | 16 slow disks and partitions | **Not caught.** Only the collector's own test shows it |

### Findings that come late
With all nodes and the recorder on three cores of a busy machine, no run of 200 faults harmed a report or went against an order. Findings were late wherever leaders changed every 2 or 3 s.
A term under 15 s never moves the mark from which the next leader reads, so each read 90 s again. Surveys were 85% of that work, and are now left out beyond the last 25,000 reports.

| Three nodes, 1,000 reports/s, seed 1 | Late | Slowest |
|---|---|---|
| 06a0a91, with the first version of the backlog | 48 of 125 | 41.9 s |
| Without the old surveys, and with the mended backlog | 2 of 126 | 16.4 s |
| The same at 369f3e8, after further changes to the locator | 16 of 126 | 29.6 s |

These are single runs, so the last two may differ by chance or by the machine's load. Reading again and then waiting for the agents still takes about as long as such a term.
A leader that only moves to a new term, as when a follower returns with an old disk, could keep its locator. That was not built.

## Two runs on two cores

CI has two cores, and a three-node and a five-node run side by side take 2.5 minutes there. Of four such runs, one failed: nodes took 7 and 18 s to recover,
against 1.4 to 4.5 s in the others, and two findings came after 18 and 19 s. No report was harmed. Its history was not kept, and the two runs made to
diagnose it passed, so starvation is a guess: eight collectors and two recorders shared those cores. One after the other, the runs take about 4 minutes.
