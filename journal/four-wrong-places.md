# Four wrong places on a fresh seed (two are open)

**Found** by `dropsight-virtual --pairs 200 random --seed 6656500 --runs 320`, on commit 1038467, after the last change to the product. It was the only batch drawn then.

| run | what was blamed | beside | on d13d283, before the latest fixes |
|---|---|---|---|
| 84 | A list of two uplinks, which paged | A dead switch, a drain, a spine's reboot and three more faults | Right. So a fix since may have caused it |
| 101 | A host's link, as `harm` | A dead ToR, and a switch that picks pairs | Wrong alike |
| 300 | A list of 11 links, as a `warning` | A dead ToR, a lossy switch and floor faults | Wrong alike |
| 310 | A spine's downlink, which paged | A lossy ToR, a floor fault on the next link and a killed agent | Wrong alike |

Each was right in two other timings, on both commits. The causes come from replays with logging that left their stories the same to the byte.

| run | cause | now |
|---|---|---|
| 310 | Tests had lost 28 trains across the faulty link, and still cleared it. They were compared with the rate of the proposed link, which had half its traffic and so twice the rate | Fixed: a rival link must lose less than it would need itself. `TestATestDoesNotClearABusierLinkThatLosesEnoughToDoTheHarm` |
| 84 | By chance, about two thirds of the retraces took one of two spines, which passed for half of the losses being that spine's. Only those that took it were then believed, so the search saw only traces that agreed | Fixed: the others of those spells are believed too. `TestRetracesThatGoAnotherWayAreBelievedWithThoseThatKeepToASwitch` |
| 101 | The link did have a floor fault, until 12.5 s. A test proved it 1.7 s later, from its earlier rounds. By then the 32 warnings that a link keeps were all another fault's, and they dated the `harm`. It was put right after 0.18 s, and never alerted | Open. `TestHarmIsNotDatedByWarningsThatCameAfterItsTestsLosses` |
| 300 | A drain moved all traffic for one pod to one plane: 34 traced hits from the rack to none, where they had been about even. Weights follow 6 s later, and not by destination. So the background of 3e-5 on that uplink passed for a trickle | Open, with no test of its own |

In runs 310 and 84 the faulty link now stays in the list. **Cost:** a faint fault next to a busier link can stay a list of two for longer.

For 101, asking for a warning from before the test's last loss cannot work: a heavy fault gives 32 newer ones within a round. A margin would have to be fitted to this one run. Nothing was tried for 300, which needs loads by destination. Both are the known issue `wrong-place`.

The same batch has `between` say `clean` for 12 of 1,246 pairs with an agent down, where 0.3.0 had 0 of 487. That was not looked into either.

## A standing queue pages more often
In 3 of 16 virtual timings of `ports/queue-or-fault`, the port that is loaded to 120% pages, also on d13d283. A build from some hours before that commit did so in 0 of 40. In two of the three, a test named the port as `harm` in its first second; in the one that was read further, it paged on a loss of 30% over 1.3 s, which `outage` takes for more than a queue drops.
The first guess, the change to a finding's first rate, was wrong: undoing it changed nothing. The commit that did it was not found. The two causes [since were](standing-queue-paged.md).

## The next fresh seed
`--pairs 200 random --seed 9516645 --runs 320` on de3daac, the only batch drawn after that commit, had two wrong places, both lists in a `warning`. Run 6 listed 10 links beside a switch that picks pairs and a reboot; run 100 listed 63 beside a shaper and several faults.
In run 222, `between` said `clean` for two pairs that a reported fault harmed. No cause was looked for.
