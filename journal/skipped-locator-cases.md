# Ten of the locator's cases were skipped

**Found by** an audit of the checks. A file listed ten cases, which were skipped on every seed, together with their checks for false blames. All ten now run, and none blames a healthy place.

| case | fails on | how | now |
|---|---|---|---|
| A host's link that loses 95%, either way | Both seeds | Named after 5.2 to 5.5 s, where the test wants 5 | Expected to fail |
| Two dead uplinks into one switch | One seed | Named after 6.4 s, where it wants 6 | Expected to fail |
| A host's link that loses 90% | One seed | Its first version shows 28% | Expected to fail |
| A link that loses 60%, and is drained every 2 s | One seed | Named, with a list of two beside it | Expected to fail |
| A dead ToR whose other host returns; a host's dead link in an isolated rack | Both seeds; one | Only listed | Expected to fail |
| A dead link that no trace shows, beside a faint fault (two cases) | Both | Only listed | Expected to fail |
| The plan during a partition | Both seeds | It follows the background | The check was wrong |

The last wanted the plan frozen while hosts are cut off. That mattered when the locator took loads from the plan. It has gone by tallies since the freeze was dropped, and the case had been skipped from then on.

None of the nine was fixed. An expected failure names one message, and comes after the case's other checks.
