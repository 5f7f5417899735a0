# Four commands did or said something other than was asked

**Found by** an independent test of the clients and connectors.

## How it showed
`silence --ended tor1` silenced that switch, and listed none. A silence with `interface` in place of `port` covered the whole switch. `reports --agent ADDRESS` found no reports. `DROPSIGHT_JSON=yes` made `between` exit 1, which means harmed.

## Cause
`--ended` chose only the listing. Silences were read with unknown fields ignored. Only the search for findings turned addresses into names. The command-line library reports a bad environment variable past the handler for usage errors.

## Fix
The first two are refused. Reports and findings share one lookup, and a name that nothing knows is 404 for both. Any error without an exit status goes through the command's own handler.

## Test
`TestOperatorCommands`, `TestSilencesAddUpAndALiftIsOnRecord`, `TestReportsOfAHostByNameOrAddress` and `TestABadSettingIsNoVerdict`.

## Cost
A program that posts silences with fields of its own now gets 400.
