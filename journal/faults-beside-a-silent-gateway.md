# Floor faults beside a dead host, a silent gateway and a renaming

**Found by** [an earlier check](check-of-staged-uploads-and-stable-ids.md), in which 1 of 7 was named and paged. It was run again after [the new judging of next hops](judging-silent-gateways-again.md). **It is not fixed.**

Real agents ran on four leaves with two hosts each, and three spines, with Linux's default limit on ICMP. The same seven faults of 0.03% for 2 s were played in each run. The last two runs shared three cores.

| beside a dead host | named and paged | paged list with the link | the rest |
|---|---|---|---|
| Silent gateway, renamings | 1 | 4 | One list that only warned; one missed |
| Silent gateway | 3 | 3 | One missed |
| Renamings | 4 | 3 | |

No run named a healthy link. One of the lists had 12 links, and was not checked for the right one.

- **The miss** is the fault towards the rack without a gateway. Its hosts cannot ask senders about what they miss. They could [past the neighbour table](past-the-neighbour-table.md), but their acks would have to go that way too, which was not built.
- **The lists** of sibling uplinks came without the silent gateway too, and without renamings. In each run two were at the dead host's leaf, where one host's link carries the same probes as the uplinks. Too few answered traces are the likely cause, but were not counted.
- **Rates** on links between switches read 0.6 to 2.5 in 10,000 beside the silent gateway, and 1.0 to 4.4 without it.
