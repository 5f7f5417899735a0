# A restart of routing on one leaf named another too

**Found** by CI, in `TestReroutes` on BGP routers. FRR restarted on `leaf21`. Beside the right finding, a second one paged for `leaf31`, as a black hole for its traffic to `leaf21`.
One of 12 further restarts did just the same.

**Cause.** BGP withdraws the rack, so every other leaf loses its route to it. An inquiry saw that `leaf31` did not answer for its lost five-tuples, and did for the next one.
That counts against every site beyond `leaf31`. Six such five-tuples paid for a second fault, although the first took all traffic to that rack.

**Fix.** A silent switch on the way no longer counts against a fault that takes everything at the rack's only switch, or on all links down to it. It still counts against all other faults.
A real black hole on another leaf is told by the traffic that reaches the rack from elsewhere.

**Tests.** `TestExplain/no_switch_has_a_route_to_a_rack_that_is_cut_off` fails without the fix, and `only_one_switch_has_no_route_to_a_rack` keeps the real black hole.
`TestReroutes` is no longer expected to fail in this way. With the fix, 12 of 12 restarts passed. That is too few to show the cure by itself.

**Cost.** With only two racks there is no such traffic, so a leaf that lacks the other's route has that rack's uplinks as rivals. This was not measured.
