# Two faults of inquiries beside each other

`three-total-losses` listed its dead cable among 91 links, although the inquiry had placed it without a rival. The
inquiry's code had not changed since 0.4.0, which fails one of the first six variants, by a page for the cable.

**Untraced strays.** Three lost five-tuples without a single answer were strays, probably the black hole's, in another
plane. An outage is doubted if several strays pass beside its link, as a dead sibling's do. But the way of an untraced
row has every link between its racks, so it was beside all of them. Now such a row counts only if half of its paths
pass an end of the link, which keeps the rule for a rack's own uplinks.

**A verdict that is the sum of outages.** That fix alone made variant 3 worse. All three faults were placed, and then
the search took the untraced trains of both the cable and the hole for one wide fault at a rack, which fits each train
better than either narrow one does. Findings were opened and withdrawn for ten seconds, and one was a false blame. Now a
verdict without a sure place gets no hits if 90% of them are already those of placed outages that have a quarter each,
and those are at least two. The cost: a real further fault, which could only be listed and whose trains all may have
crossed those outages, is left to a later inquiry.

| | variant 0 | variant 3 |
|---|---|---|
| Before | List of 91 | List of 78 |
| The first change | Passes | False blame |
| Both | Passes | Passes |

Wrong guesses: that five-tuples which came back as routes converged made the cable seem to leak (none had), and that
the strays had surveys to go by (they had none). The first form of the fix looked at the shares of single links, and
so dropped the doubt about uplinks too. Its unit test found that.
