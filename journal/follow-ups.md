# Retests, follow-ups, and not feeding an overload

## One mechanism

A retest and a follow-up are both more trains on a five-tuple whose path is known. Each is a *pinned* stream, whose id gives the five-tuple. The receiver needs no
warning of it, and asks, waits, warns and recalls as for any stream. Putting such trains in the pair's own stream would have broken the rule that a window's number fixes its ports, on which lost trains depend.

## Follow-ups fed on standing faults

I bounded follow-ups by the sender's budget, 35% of its rate, and thought that enough. It bounds the senders, but they all aim at one link. On a standing fault of 1% each follow-up
loses 40 probes, and each of those earns another.

64 agents on 4 cores for 45 s, with a background of 1e-5, standing faults of 1% and 0.1%, and 20 floor faults. One run each, on a shared machine.

| | lost probes reported | stalls and overflows | median agent | floor faults |
|---|---|---|---|---|
| The sender's budget alone (5f74a07) | 301,282 | 336 | 2.6% | at least 5 missed |
| **Chains end when the path is proven** (81bd6b3) | 50,951 | 0 | 2.1% | all named |

A chain now ends at eight losses, or at two that are over 0.2% of its probes. The sender then starts none over the same key hops for 2 s, doubling to 64 s while that recurs. A fixed long rest would
cost the next fault on a small fabric its follow-ups. Receivers invite six a second, or a fault on a host's own link would draw ten times its usual traffic.

A list of known faults from the collector would be exact, but would make the agents' safety depend on it being up.

## Storms

Each harmed train cost a question, an answer and often a reading of the host's counters. A fleet that loses everywhere thus tripled its sends, just when it was overloaded.

Dropping questions beyond a budget was the obvious cure. But a host with 5% loss on its own link would then vouch for nothing. Instead, beyond 90 a second, only the newest lossy window of
a stream is asked about, and the answer covers those before it. With 12 hosts and every train harmed, that is 1.1 messages a train instead of 2, and counts stay exact.

Counters are read at most 8 times a second. A host that has just stalled sends no retests or follow-ups. While its last report is unsaved, it makes one a second.
With 300 busy loops on the lab's four cores for 12 s, reports fell from 170 to about 100 a second, and came back within 10 s. All 12 floor faults after that were named, and no link was blamed.

Without offloads, retests and follow-ups made ticks of over 250 ms, which passed for pauses. They now get half of a tick's time, and twice the rotation's probes.
