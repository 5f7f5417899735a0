# A quick listing of reports, and tapes that hold a whole run

## How it showed

In the first whole run of `4000-agents`, on 64 machines, the lab listed the saved reports at 3,100 a second. That took two thirds of the run's machine time, and still broke off after 1.43 million, so 48,620 reports could not be checked.
The leader's tape ended after 128 MiB, which held 17 s of reports.

## The cause

The lab needs only each report's id, but it fetched whole reports, one page after another. A report of that run's first seconds is 6.2 kB of JSON, which takes 41 µs to write and 42 µs to scan, and later ones are larger.
A page also decoded 1,000 reports, and then sent only those that fitted into 4 MiB.

## The fix

`GET /v1/reports?brief=true` leaves the evidence out of the answer. The collector still decodes every report, so one that is saved but unreadable fails the listing as before.
The lab now uses the played fleet's listing, in which four readers each take a block of `seq`. The check on the list is unchanged.
On one machine of four cores, 250,000 of that run's reports were listed at 26,000 a second by the four readers alone, and at 228,000 a second with `brief` too.

A tape now ends at half of the room that was free when it began. The lab keeps tapes in the same memory as its agents' spools, so they must never fill it.
Recording took 0.085 of a core on the locator's goroutine in that run, and it now does so throughout.

The tests are `TestBriefReportsLackOnlyTheirEvidence` and `TestATapeGoesOnAfterALongOne`.
