# `between` was clean after a finding that ended early

**Problem.** 2 of 34,911 random pairs that a reported fault harmed were `clean`. [The allowance at a finding's ends](clean-beside-a-finding.md) goes by that finding's own hits and rate.

**How it was found.** Ten directed virtual runs of 0.6.0 had a fault of 0.03 to 0.13% on one link for 11 s, and a far heavier one on its paths from 3 s on. Where the heavy one was a link or a switch
next to it, every finding ended within 0.3 s of its fault. Where it was a switch two hops away, and only a shortlist, 2 of 10 episodes ended early: one by 1.1 s, and one by 7.9 s,
at the moment that the heavy one began. The first gave a wrong `clean`. Its rate had been swollen seventeen times by the other's hits, so it got none of the time that a faint loss is allowed.

| Option | Verdict |
|---|---|
| A longer allowance for every finding | Not built. Nothing bounds it but the other fault's length, and it would spoil the answers beside every lone fault |
| Have the locator never take a finding's hits | That is right, and is being worked towards. But `between` also reads findings that are saved already |
| Count only a heavier fault that shares paths with it | Not built. Nearly any two places share some, other than siblings |
| **A finding may have lasted for as long as a heavier one was on, at either end, up to a minute** | Chosen. It gives `unknown`, never `harmed` |

**Cost.** In a fleet that always has a heavier standing fault, a pair is `unknown` for a minute on each side of a fainter finding on its paths.
In six fresh random runs, played with and without it, `clean` fell from 2,612 to 2,586 of 2,938 watched and unharmed pairs. Neither had a wrong `clean` for a reported fault.
The directed run that had failed no longer ends its finding early on today's locator, so only the test below shows the gain.

**Another cause.** In 16 random runs of 0.6.0, all 5 wrong answers of 16,865 were about one delay that had no finding, on a link whose loss had one. This change does nothing for those.

**Test.** `TestAFindingBesideAHeavierFaultMayHaveLastedAsLongAsThat`.

**`brief-drains` stays.** [Its argument](moves-between-other-links.md) was read again and holds: a drain that loses nothing leaves only a gap in the surveys, of a length that chance gives too.
