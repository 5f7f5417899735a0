# The drain hook had no test on real routers

**Found by** an audit of the project's checks. A step that ran the hook on FRR routers had failed in one run of two, and had been removed (one-answer-for-a-drain.md).

## What is tested now

The collectors send their alerts to the shipped hook, and its command changes real routes.

| Test | The hook must |
|---|---|
| `TestTheDrainHook` | Refuse beside a switch that is named as a black hole. Drain a faulty uplink that has three healthy siblings. Refuse to take a rack's last way to another |
| `TestTheDrainHookAfterAFailover` | Refuse beside a drained cable, after an election and a `verify`. This is the step that was removed |

## What still fails

The step that was removed failed in one run of three, as it had before. After the sibling's drain, the confirmed finding became a list of the faulty link, the drained sibling
and the link of the rack's only host. The switch beyond the faulty link had answered in 1 of the finding's 16 traces. The hook ignores a list, so it drained nothing.

Two new steps take three of a rack's four uplinks down, and have another rack's uplink to the remaining switch lose 1%: one at the same moment, and one a minute later.
That fault stayed a list for the whole minute, in every run. The hook then never acts, which is safe, but the steps wait in vain for a confirmed finding.

| The fault began | The list had | The finding's paths show |
|---|---|---|
| As the cables went down | All four uplinks of its rack | Ways to the first rack by switches that no longer had a cable to it, so losses were probably laid on traces from before routes moved |
| A minute later | The faulty link, and the links of its rack's two hosts | No answer from the remaining switch in 13 of 16 traces. Nearly half of the rack's traffic now crosses it |

No cure was tried. All three steps stay as they were written, and are expected to fail under `only-listed`. A step between the last two checks the verdict that the hook would get.
