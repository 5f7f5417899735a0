# `verify` blamed a drained link for its sibling's hole

A tester's lead, from the test that follows a drain. It was reproduced on played agents.

## How it showed
A cable was drained, and a sibling dropped half of its five-tuples. `verify` called the drained cable `harmed`: "16,000 of 16,000 lost", and "no traffic crosses it" the other way.

## Cause
Five-tuples that vanish after a switch were held against its only link that no trace had crossed. No trace crosses a drained link either.

## Fix
That now needs a sign that routes use the cable: traces cross it the other way, five-tuples vanish there too with no other way to go, or a finding names it. A finding that names a sibling and does not suspect the link also prevents it. Otherwise it is `untested`.

## Test
`TestADrainedLinkIsNotBlamedForItsSiblingsHole`, and `TestADeadLinkIsBlamedInEachDirectionThatIsDead` for what must still hold.

## Cost
A dead link can be `untested` until a finding lists it, if a sibling has a finding. So can one of several parallel cables that is dead both ways, until a finding names it.
A link that is drained in one direction only is still blamed if no finding names the sibling.
