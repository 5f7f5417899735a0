# A finding that had expired came back under a new id

**Found by** an independent test of the core.

## How it showed
With `--finding-age` below `--report-age`, a closed finding was removed. After a restart the same fault was saved again, as critical and with no acknowledgement.

## Cause
A new locator reads the last 90 s that had any reports, however long ago, and opens findings for those that no kept finding counts.

## Fix
It reads no report again that was saved up to 10 s after the last harm of any expired finding, or that such a finding had taken into account. From format 5 on, the store keeps the number of the last of those.

## Test
`TestANewLocatorRereadsNothingOfAnExpiredFinding`.

## Cost
With a `--finding-age` of under 90 s, a new leader starts from fewer reports.

## Attempts and wrong guesses
The first fix went only by the time of the harm. A second independent test had the collectors down during a fault, so that its reports were saved 25 s late, and the finding came back and paged again.
