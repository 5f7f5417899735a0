# `between` took no news for good news

Found by an independent test of the clients, on real agents.

| how it showed | cause | fix |
|---|---|---|
| "Watched throughout" for a cable that was down for 60 s under a low cap | A link counted as in use until 14 surveys had missed it, which took minutes | A link that routes can avoid is watched only up to the last trace across it (`no_trace`). A drain counts from that trace |
| The same during a loss of quorum | The new leader filled in a minute from the hosts' tallies, which say nothing of links | Over 8 s without a leader is `no_leader` |
| The same for most drains of 8 s | Too short for the rates | A time of over 3 s without a trace across a cable is a lapse if a five-tuple was seen to keep off it then |
| `clean` beside a critical finding, for a span that began within 12 s of a load | Both topologies count for that long, but the note of what had changed lay before the span, so only the old one was read | Topologies that overlap the span's start are both read |
| `clean` for a minute that had not ended | The command asked again up to the end of the first answer, which was the present | It keeps the end that it was given |
| `harmed` for a quiet time, once the fault came back | A reopened finding counted from first to last | A lull of 5 s in its timeline is `maybe` |
| 404 for the address of a host that had since left | Only today's topology had addresses | Those of the span are saved and read too |

A lull is not `clean`, since the timeline charts a merged hit at its start only.

A review of the fix found that a new leader had no lapse before its first trace across a link. It now answers for the time from 15 s before it began.

## What cannot be had
A rule on the length of a gap alone does not work. At 1.5 surveys a second, a threshold that catches a drain of 8 s is met by chance on some link in most questions of a few minutes.
So a brief drain that had ended showed only if a repeated trace, one survey in eight, happened to meet it. A [later fix](guessed-to-be-watched.md) counts both directions together.

## Test
`TestALinkIsKnownToBeInUseOnlyBetweenTraces`, those of `watch/lapses_test.go`, and `TestBetweenKeepsTheEndOfASpanThatHasNotEnded`.

## Cost
Under a low cap the answer for a recent span waits for a trace across each link. An outage of 8 to 60 s used to be answered for, and no longer is.

On 64 virtual runs (`--pairs 200 random --seed 770001`), `clean` for pairs with a drained link fell from 316 of 396 to 15 of 392. For pairs that were watched and unharmed it fell from 92.9% to 87.4%:
when routes change, five-tuples also move off links that stay in use, and some of those happen to have no trace for 3 s.
