# A restart while another node is down

With one node of three down, a second that restarted waited for it, although two were up. The [rejoin rule](rejoin.md) had named this as its price, and a review of the admitted limits listed it as a bug.

## After a crash it cannot be fixed
A and B save a write while C is cut off. B dies, and A comes back with an older disk. To A and C that looks just like a run in which A crashed a moment earlier and nothing was written.
Any rule that serves in the second run loses the write in the first. The same holds for four of five that start cold. `TestACrashedNodeRestartsWhileAnotherIsDown` is expected to fail.

Demoting an absent node by itself would get round that, but then the group would stop where it now goes on: B is away, C dies, and B returns.

## After a stop it can
A node that stops in good order knows its own promise. It leaves that, as a *will*, in the memory of as many others as no census can do without: one of three, or two of five.
At its next start it needs only those, and takes the will as its promise whatever its disk says. So upgrades, reboots and changes of flags work with one of three down, or two of five.

The danger is a will that is used twice, with a run in between.

| How | What prevents it |
|---|---|
| The run in between started on another holder's word | The will names its holders, and counts only if all give it. Every other kind of start hears one of them |
| A holder is asked again | It gives the will to one session only |
| The will arrives after the next start | It carries a ticket that each question renews |
| The members changed, so that no holder is needed | A change takes a holder's log, and voids the will |
| A start with `--trust-disk` asked no holder | A holder that hears from the node drops the will. One that is cut off throughout cannot |

A token on the node's own disk was the first idea. It adds nothing: a copy of the disk is usually taken while the node is stopped, and would hold the token too.

The tests are in `will_test.go`. The exhaustive search does not model wills; `lab history` meets them in its `stop` faults.

## Cost
A stop takes two more requests, 0.3 s longer beside a node that is silent, and 1.8 s if it is cut off. The first version gave up after 0.3 s, which one lost packet on the documented links exceeds. If the holder restarts too, the node waits as before.

## A question that came late
A stopping node asks again if it has no answer in 300 ms, but TCP still delivered the first question. That renewed the ticket, or made the stopping session its own heir. An independent test lost the will so in 8 of 12 stops with a brief loss of packets, and the group then waited.
A session now keeps its ticket, and its questions after its will change nothing: `TestAQuestionThatComesLateVoidsNoWill`.
