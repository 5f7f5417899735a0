# A place stays listed until a measurement clears it

Random runs named a healthy link or switch in 1 of 20 to 40. With the wider draw and the stricter scorer, the locator of 0.2.0 had 80 wrong places in 512 virtual runs, about half of them pages at start-up.
The rest had one cause. The search trusts its model: that a trace shows the path that a train had, that links carry what their weights say, and that a fault harms all traffic alike.
Each earlier cure was a rule for one way in which that fails, and the next seed found another.

The floor is no wrong place, at the price of a list wherever two sites carried the same traffic. The scorer calls those twins. Anything wider is a loss.

## Options

All on seed 11, which was tuned on. [Fresh figures](../docs/measurements.md#random-and-fixed-scenarios) are worse.

| option | runs | wrong places | placed in time |
|---|---|---|---|
| The search alone | 512 | 80, half of them at start-up | 91.3% |
| A veto that also tries every pair of suspects, and clears total loss only by a trace across the site | 512 | 39 | 82.0% |
| The same with the [loop](directed-tests.md) | 512 | 58 | 87.2% |
| Pairs only in place of a switch; traffic beside the claim clears total loss too | 384 | 47, 30 of them at start-up or from a bug in `harm` | 91.5% |
| With tests for faults that pick pairs of hosts, and for dark traces; start-up cured; the loop cut off | 384 | 6 | 90.6% |
| **The same with the loop, and flapping routes allowed for** | 384 | **8, in 6 runs** | **90.0%** |

Trying pairs of links in place of one link was measured again at the end, on 1,919 floor faults: it took 4 wrong places to 3, and the share placed from 96.7% to 92.8%. It was left out.
None of the losers was committed on its own. Each was a switch in one working tree.

## Wrong guesses

| guess | what happened |
|---|---|
| A total loss can be cleared by a trace that got across the suspect | Surveys ask only the hops that the topology does not imply, so the last link or two of a path is never seen to work. 19 tests of the simulation failed |
| Lost trains are traced while the fault is on | They are traced 2 s later. A null route of under 2 s at a leaf cannot be told from the dead link behind it. Tracing at the first missed ack was built, and placed fewer: 414 of 463 against 419 |
| Traces that go dark show where the fault is | In a storm they go dark because switches limit their answers. It takes nine in ten of them, and one answer before the dark |
| Two traces round a suspect, at two moments, refute it | A cable that flaps twice gives just that. It now takes a fifth of all moments |
| A survey into the same switch clears a link | Not during a drain. It must have come to the switch where the link begins, or from a witness's rack |
| Every agent sends tallies | Programs that play agents on the API need not. Their faults became lists of five |
| A larger fault may be the cause of any smaller one's hits | Two dead uplinks each covered the other. Only the counts show that it takes both |

## What is left

The veto sees paths and not counts, so it cannot overrule the search where only counts decide. What it still lets through:

- A switch that harms some pairs of hosts, in a fabric of a few hosts: the search makes it several faults on those hosts' links.
- Several total losses at once, where the search's one site for two faults is not refuted.
- Two faint faults on two ports of one switch, where the link before them carries nothing else.

The rules that the veto was to replace (the trial wait, the split, misfits and strays) are still there. Nothing has yet measured them against it.
