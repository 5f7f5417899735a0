# Open leads on drains and pages

**The fixes and tests of this entry are only in [a patch](work-kept-as-patches.md).**

**Found by** an independent test of the operator's tools, against 05c4d0c5. The worst come first. The runs had real collectors and the played agents of `lab load`, on loopback and on a starved machine:

    dropsight init cr
    dropsight lab load --agents 240 --print-topology > t.csv
    dropsight collector --listen 127.0.0.1:41901 --data d --credentials cr/collector.pem --topology t.csv &
    export DROPSIGHT_COLLECTORS=127.0.0.1:41901
    dropsight lab load --credentials cr/agent.pem --viewer cr/viewer.pem --agents 220 --background 1e-6 --duration 5m &
    dropsight impact --credentials cr/viewer.pem tor-0-0-0:swp21

## Regressions

The first three are fixed, and the last is now loud. [What was done](#what-was-done) follows them.

**1. One rack without agents stops every drain in the fabric, for good.** The commands above leave the last rack unplayed. 05c4d0c5 said `safe` in 5 of 5 looks, and this release said `unknown` in 5 of 5: "traces show no other way between tor-0-0-0 and tor-0-0-11". It was the same with 16 racks and 8 spines, where 8 of 8 looks were `safe` once all racks were played.
The manual admits it. But in a Clos fabric every uplink's drain moves every rack's traffic, so a partial rollout, or a rack that is in the file before it is built, turns the hook off. The answer is also `pending`, and does not say that the rack has no agents. A rack whose agents have never run could be exempt as a dark one is, at the risk that it is down to its last uplink.

**2. A swamped leader asks for a drain, and then calls none safe.** `status` says "Drain or repair the worst", while the verdict on those very findings is `unknown`: "standing faults lose so many probes". On 16 racks of 4 hosts and 8 spines, with `--standing 4 --standing-loss 0.02`, 9 of 9 looks were `unknown`. 05c4d0c5 was swamped too, and said `safe` in 9 of 9.
A second run was not swamped, and said `safe`, so the trigger depends on load. Once the leader is swamped the outcome is certain, as the case "swamped" of `TestSafeNeedsPresentEvidence` shows. The hook thus cannot end the state that blocks it. Being swamped could count only against places that no confirmed finding names.

**3. One sick rack makes every drain `unsafe`.** If open findings list all links into one rack, even an acknowledged warning, no pair with that rack has a healthy way before or after any drain. 05c4d0c5 judged only the cable's ends. This was shown in a unit test only: in `impact`'s tests, take `allTraced(newClos(t, 1, 2, 8, 1, 4))` and mark the four links into `tor-0-1-0` as `Suspected`. Then 0 of the 192 links between switches are safe.
A finding on that rack's switch is exempt, and the same harm as a list of its links is not. Exempting it has a risk: the drained way may be the least bad one.

**4. A group that starts empty no longer takes revocations back.** After the loss of all disks without a backup, and with the same credentials, 05c4d0c5 took the agents' copy. Now revoked hosts are admitted, and nothing is logged. In `merging_test.go`'s terms: `revoke(false, hostA)`, `held := calls("b", nil)`, `startOver(nil)`, `calls("b", held)`, `expectRevoked("a")`. That passes at 05c4d0c5 and fails now. Such a copy cannot be told from another group's, so this is the price of ignoring those.

## What was done

| | Fix | Tests | What is left |
|---|---|---|---|
| 1 | A rack of which no host has ever had an agent needs a way without a finding, but no trace of it. The verdict counts such racks | `TestOneSickOrAgentlessRackStopsOnlyTheDrainsOfItsOwnUplinks`, `TestARackIsAgentlessOnlyIfNoneOfItsHostsEverHadOne` | It may be down to one uplink (`unchecked-racks`) |
| 2 | Being swamped no longer counts against a place that a critical, confirmed finding names, whether it is asked for by finding or by port. Lag still does | `TestSafeNeedsPresentEvidence`, `TestOnlyACriticalConfirmedFindingLetsASwampedLeaderDrain` | Faint faults on the other ways may be unseen, as the verdict says. With 3 at once, it is `unknown` |
| 3 | A pair that has a finding on each way, apart from the drained place, needs only a way that is traced and crosses no faulty switch. Without one the verdict is `unknown` | The first of 1, `TestADrainMustLeaveEachPairOfRacksAHealthyWay`, `TestASuspectedLinkIsUnprovenWithoutATrace` | The drain may take the least bad way (`unchecked-racks`) |
| 4 | A group that was never restored logs the revocations of another group's copy, and has a notice until they are repeated, for up to 72 hours under each leader | `TestAGroupThatStartsEmptySaysWhichRevocationsItLacks` | They are not taken back (`restored-revocations`). A copy that is older than the group's own last decision is not asked for |

These were rejected:

- For 1, demanding that each uplink of such a rack keeps a way to each other rack. The drain of any rack's uplink takes one of those, so nothing would have changed. The last cable onward from the switch above it needs no rule of its own, since that switch must keep two traced cables.
- For 3, comparing the pair's best way before and after. The drained cable mostly has a finding itself, so a rack whose other uplinks are dead would have counted as no worse off. The drained place therefore counts as healthy in "before".
- For 4, taking a copy while the group's own list is empty. Most groups never revoke anything, and a server from another group could then stop their hosts.

The walk of every path in `TestTheWorstPairAgreesWithEveryPath` follows the new rule of 3.

## Read, and not shown

- The hook gives up after a minute of `unknown`, answers 204 and keeps no reminder. A leader that is behind or swamped for a minute thus costs the drain, until the finding sends another event.
- The hook reserves for as long as `--check-drain` waits. A check that needs such a cable can end `unknown`, where the manual says that it waits and is then `safe` if the drain did not happen.
- A link is `Inferred` only beside a switch that has never answered. If all spines stop answering traces, drains may stay `unknown` until the next election.
- A trace from a rack-mate has only the first hop, which `reachedSwitch` leaves out. It may count as short of the rack's switch, raise `skipped`, and delay the page for a dark rack.
- If a group is restored while the old one still runs, what is revoked on the old one before the agents move is dropped as another group's.

## What held

- A rolling upgrade of three collectors from 05c4d0c5 under 64 played agents, with `impact --check-drain`, `revoke` and `review` from both releases at each step. Only the new `--check-drain` against an old leader failed, with exit 2, as the changelog says.
- `review` of three minutes that 05c4d0c5 had saved gave the same minutes and worst places after the upgrade.
- Drains stayed `safe` with a host on a spine, with MLAG pairs across two planes, and beside one pair with a standby leaf.

`path` on real hosts, the hook itself, and pages for growth and dark racks were only read.

## Two holes in the rule for racks without agents

An independent review of the changed tests found these by reading `impact/ways.go`. Neither has been reproduced or fixed, and each would give a wrong `safe`.

1. **Two drains at once can cut such a rack off.** `trusts` accepts a way through a reserved cable. If the rack is cabled to only two planes, another rack's uplinks to both can be `safe` in turn. It should trust only a healthy way with no reserved cable.
2. **A pair with a finding on each way is trusted without `passing`,** if one of its racks has no agents. Its last way may then cross a faulty switch. Such a drain should be `unknown`.

The reference walk in `TestTheWorstPairAgreesWithEveryPath` now calls the product's `inUse`, so it would agree with a mistake there. It needs a rule of its own, and cases that set `Unproven` and `Agentless`.
That check was changed in the same commit as the code. The same review found the new `TestRunDelayFollowsNewThreads` as strict as the old one.
