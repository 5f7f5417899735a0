# A restart of routing on one leaf named another too (open)

**Found** by CI, in `TestReroutes` on BGP routers, once. FRR restarted on `leaf21`. Beside the right finding, a second one paged for `leaf31`, as a black hole for its traffic to `leaf21`, over the same 7.6 s.

**Cause.** Not found. A guess: every leaf loses its route to `leaf21`, so traces end at the sender's own leaf, and one sender's trains were not put with the others'. Whether 0.3.0 does it is not known, since its CI excused a false blame on BGP without a word.

**Not fixed, and not tried.**

**Test.** `TestReroutes` is expected to fail so, now and then.
