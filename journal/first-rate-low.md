# A finding's first version showed a third of a heavy loss

Found by a simulated run on a further seed.

## How it showed
A host's link lost 90%. Its finding opened with 28%, and had 90% half a second later.

## Cause
The trains' own share of lost probes is the rate only if nearly every train is harmed. The first verdict counted just the receivers that had vouched for that time: 11 hits, where 35 trains were expected.
Trains come in visits of up to six, so that was two visits in place of six. The other 114 hits in hand had all lost 90% too.

## Fix
While a verdict counts under half of its hits, its count is given two standard deviations, in visits, before it is taken to show that trains were spared. The low end of the range still goes by the count.

## Test
`TestLeakyHole`, with `LOCATE_SEEDS=2`.

## Cost
The first version of a dense loss that comes in bursts can show the rate within them.
