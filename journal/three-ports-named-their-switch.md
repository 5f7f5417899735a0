# Floor faults on three links were called their switch

**Found** by CI, in a real run of `ports/ten-at-once`. Three of an aggregation switch's eight links lost 0.03%, and one finding named the switch.

**Cause.** Three links cost e²¹ more than a switch, which is about what 80 hits say against it. The veto tried only pairs of links in a switch's place, and no pair accounted for the hits.

**Fix.** `veto/ports.go`. Three or four of its own links stay suspects if they account for the hits, leave a good part of its traffic out, and are no more than half of its links either way.

**Test.** `TestASwitchIsNamedOnlyIfItsOtherLinksAreHarmedToo`. With 24 to 84 hits on those three links, the veto let the switch pass 129 times of 240 before, and never after.

**Cost.** Of 720 faults of a whole switch, 7 are a shortlist, where 3 were. The three links share one shortlist, and are not named.

**Not reproduced.** In 16 virtual timings each, neither that scenario nor floor faults on both uplinks of one switch named a switch. The latter gave one shortlist for both, once.
