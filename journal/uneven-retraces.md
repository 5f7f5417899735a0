# Retraces that split unevenly named a spine's links

**Found by** CI's `random` stage, in run 73, after the fix for [run 84](four-wrong-places.md).

## How it showed
A dead cable came back just after a heavy loss had ended. Three critical findings listed the links of the spine behind that cable, which had not carried the lost probes.

## Cause
Retraces come after the harm. They are believed if the lost five-tuples keep to one switch more often than an even split would have it. Here 35 of 43 did, but so did 32 of 39 controls, probably because the hash splits unevenly.

## Fix
Chance is now the greater of the even share and the controls' share.

## Test
`TestRetracesThatAreAsUnevenAsTheirControlsAreNotBelieved`. The run itself, on the commit that failed, then had no wrong place.

## Cost
Two blackouts at once, with few controls, may get lists where they got names. That was not measured.

## Attempts and wrong guesses
The fix for run 84 was suspected, and the run passes without it. But the build before it blames the same links in one of three timings, so undoing it would only have hidden the cause.
