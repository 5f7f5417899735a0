# A dead switch got no finding, or no page

**Found** in runs 14 and 6 of seed 189473357.

**No finding.** A cable went down, and was listed with its switch. Ten seconds later that switch dropped everything for 5 s. Its first verdict had the cable as a rival, so it was taken for more of the same trouble.
The old hits then narrowed the finding to the cable, which kept its name against every later verdict. Nearly a million probes on other cables were counted as its own.
Now loss that begins after a cable or switch went down is not more of that finding if a tenth of its hits had no way across the place. The test is `TestASwitchThatDiesIsNotMoreOfItsCableThatWentDown`.

**No page.** A switch that is dead for under 5.5 s is only a warning if routes moved off it. That was assumed unless two traces got beyond it afterwards. Few traces ask beyond the top of their way, so on two tiers that came down to chance.
Now three answers from the switch itself will do, if it gave none in the latter part of the outage. The test is `TestADeadSwitchThatRoutesNeverLeftPages`.

**Cost.** A switch that routes leave and return to within 3 s pages more often.

**Still open.** In run 113 the dead switch was only listed with its cables while the leader was cut off, and stayed a warning.
