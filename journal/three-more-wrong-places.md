# Wrong places and false pages in fresh runs

**Found by** 191 virtual runs of seed 550901 on 6db18a88, of which four failed gravely. Each was replayed on that commit with the fixes, and no longer does.

## A second total loss made of a first one's trains (runs 142 and 144)
A drain or a reboot gave a dead cable or a black hole more traffic than its weight said. The surplus got a finding of its own, on healthy links: from the search in run 142, and apparently from an inquiry in run 144.
No trace shows where a whole train died, so only loads spoke for a second fault.

**Fix.** The last check adds the links of another total loss that may have taken nearly all of the trains (`finding/outages.go`). A name is given up only if routes are unsettled and traces crossed the place amid its loss.
**Test:** `TestATotalLossThatAnotherMayAccountForListsThat`. **Open:** the surplus still gets a second finding.

## A warning on 25 links for the background (run 80)
Most of a small fleet's traffic crossed one list of links. By the log, its earlier findings held the background's hits, which then went on as a trickle of just the background's rate.

**Fix.** On a noisy fabric, a trickle is not published while it lists more than four links. **Test:** `TestALongListForATrickleOnANoisyFabricIsNoFinding`.
**Cost:** a real trickle that cannot be narrowed there gets no warning.

## A page for a link that only reorders (run 150)
A host's link held back a tenth of its probes while a cable elsewhere was dead. Its hits had lost about nine tenths: by inference, only the late probes got through, after routes had moved. The rule for echoes knew only the opposite case.

**Fix.** It now goes by the lost probes or the survivors, whichever are fewer. **Test:** `TestTrainsOfWhichOnlyTheLateProbesEscapedAreAnEchoToo`.

## A leaf named for an earlier dead cable
This was the one grave failure in 102 runs of seed 550902 with those fixes, in run 0. One verdict spanned a dead cable and a later black hole in the leaf. An inquiry took the hole's trains, but the cable's finding kept the joint rate of 55%.
The veto then cleared every site that could not lose that much.

**Fix.** A total loss takes its rate only from the spells in which it has trains. Replayed, the run has a list that holds the cable, but still pages for it.
**Test:** `TestATotalLossTakesNoRateFromASpellWhoseTrainsOthersHave`.

## From reading
The last check replaced the rivals that tests had shown with each new set, and ignored them for a finding with under four hits. They now add up, and always count. No run showed this.
**Test:** `TestARivalFromTestsOutlastsItsCountsAndItsHits`.
