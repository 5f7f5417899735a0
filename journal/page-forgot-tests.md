# The page forgot a failed test, and did not load beside other tabs

Found by an independent test of the page in a browser.

| how it showed | cause | fix |
|---|---|---|
| Green over a link that had failed its last test, once its finding was closed and acknowledged | A test counted only if it came after the last harm. One that fails usually comes before | Later harm outdates any test but a failed one, and a cable's tests count across its findings |
| Filtered History and Between said "last test: clean" of a link harmed since | A list knew only its own rows | Each list asks for the later findings of its clean cables, and shows no result until it has them |
| With the collectors down, a fourth tab did not load | Reads that waited for them held the browser's six connections | The gateway lets three reads stall, and refuses the rest |
| `#/findings/%zz` threw; a blank host in Between showed nothing | | Both get a sentence |

The tests run in Chromium: `web/standing_test.go` and `web/odd_test.go`.

## Cost
One more request every 10 s for each listed cable with a clean test. A fourth read that takes over a second is refused, and the page repeats it.
