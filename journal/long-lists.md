# A long list has its hits' whole way

Many wrong places in random runs were not names but lists: five to twenty healthy links, with the faulty one missing. Their stories had two things in common.
Another fault was on, or routes had just moved. And the missing link was on the way of the finding's own hits, where the veto had cleared it.

The veto clears sites one by one, each at long odds, and each time it takes the hits for one fault's on known routes. When that is false, the clearings fail together.
No threshold on each mends that, since their errors are not independent.

| option | result |
|---|---|
| Leave the lists | An operator checks ten links, finds all healthy, and stops believing the next list |
| Lengthen every list | Twins and other short lists, which are right and useful, stop being narrow |
| Lengthen only a list of over four links, and only in such times | Chosen. Nobody drains from a list that long, so it costs nothing to be complete |

The added links are those that a fifth of the hits may have crossed, and all of the middle hit's, which cannot be without a fault. Whole trains count by all their possible paths, since their traces come after routes have moved.
This places no fault. It turns a wrong answer into a vague one, and the scorer still counts that as a miss.
