# A few hosts' surveys made a plain fault look lopsided

**Found by** CI's `history` stage, which failed now and then.

## How it showed
`lab history --nodes 3 --faults 110 --seed 1` reported `missed`: flips on a link into or out of a spine got a list of 11 links, for some seconds or for good.

## Cause
The veto keeps a link listed if the hits cross it far more often than the surveys across the claim do. That takes surveys for a sample of the traffic. Three hosts of one rack delivered most of them, so hits from any other rack seemed too many.

## Fix
A host that delivers over three times the median number of surveys for its traffic has them count for that much less.

## Test
`TestHostsThatSurveyFarMoreThanTheyProbeMakeNoHitsLopsided`. The recorded inputs of one such leader now name the link at its first step.

## Cost
Where such a host's surveys crowd out the others, the veto has a smaller sample, and needs more lopsided hits to object.

## Attempts and wrong guesses
The racks' mixes, which a new leader lacks for up to 10 s, were suspected. That check does not use them.
