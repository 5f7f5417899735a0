# Four wrong places on a fresh seed (open)

**Found** by `dropsight-virtual --pairs 200 random --seed 6656500 --runs 320`, on commit 1038467, after the last change to the product. It was the only batch drawn then.

| run | what was blamed | beside | on d13d283, before the latest fixes |
|---|---|---|---|
| 84 | A list of two uplinks, which paged | A dead switch, a drain, a spine's reboot and three more faults | Right. So a fix since may have caused it |
| 101 | A host's link, as `harm` | A dead ToR, and a switch that picks pairs | Wrong alike |
| 300 | A list of 11 links, as a `warning` | A dead ToR, a lossy switch and floor faults | Wrong alike |
| 310 | A spine's downlink, which paged | A lossy ToR, a floor fault on the next link and a killed agent | Wrong alike |

Each was right in two other timings, on both commits. No cause was looked for, and no fix tried. They are the known issue `wrong-place`.

The same batch has `between` say `clean` for 12 of 1,246 pairs with an agent down, where 0.3.0 had 0 of 487. That was not looked into either.

## A standing queue pages more often
In 3 of 16 virtual timings of `ports/queue-or-fault`, the port that is loaded to 120% pages, also on d13d283. A build from some hours before that commit did so in 0 of 40. In two of the three, a test named the port as `harm` in its first second; in the one that was read further, it paged on a loss of 30% over 1.3 s, which `outage` takes for more than a queue drops.
The first guess, the change to a finding's first rate, was wrong: undoing it changed nothing. The commit that did it was not found. The two causes [since were](standing-queue-paged.md).
