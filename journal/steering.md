# What the locator orders

Orders only change rates, add five-tuples and ask for traces. Agents tell what they then sent, so a lost order makes no row wrong.
[balancing-mapped-rates.md](balancing-mapped-rates.md) has the balancing.

## What each part gains

`dropsight-virtual random --floors --seed 43 --runs 24`, once for each row. Each placed all 189 faults, with no wrong place.

| | placed after: median | p90 | p99 |
|---|---|---|---|
| All orders | 0.80 s | 1.08 s | 1.71 s |
| No balancing | 0.81 s | 1.10 s | 2.44 s |
| No higher rates across suspects | 0.99 s | 2.02 s | 5.51 s |

A p99 here is the second slowest fault, so the gain of balancing is not shown yet. These fabrics have few links, and so no very thin one.
Adoption's gain by itself has not been measured.

## Who adopts a harmed five-tuple

A fault that picks five-tuples may touch none of the mapped ones, so one that is harmed in the large wheel is mapped for a while. Agents first did that by
themselves, each within a budget of its own, and the locator could dismiss it. That was built, and taken out again on arithmetic that no small lab would have shown.

A link carries about 310 of the large wheel's trains a second. Among 4,000 hosts nearly each is from another sender, whose budget is untouched. So a heavy fault
would start 310 adoptions a second, of three five-tuples with 1,000 probes/s each, for 9 s. That is 8 million probes/s, and for a host's own link all go to that host.
A receiver's invitation would protect the host, but not a spine's link, which has a thousand receivers behind it. A budget that shrinks with the fleet would be
used up by its standing faults.

Only the locator knows what is already explained, so it now orders each adoption: 6 at once for a link, and then 1 a second. The price is one more heartbeat,
and no adoption while the collectors are away or there is no topology. The harmed trains are still traced and reported then.

Two more rules came from watching it run:

- A fault that five mapped five-tuples already show gets no adoption. One run of `cables` had adopted 260, and in narrow fabrics those took the switches' few replies.
- A visit that nobody acknowledged becomes a hit 3 to 5 s after it was sent, and many were too old to be adopted. Its age now counts from when it can be known.
