# Bugs that tests of the fixes found, and that are still open

All were found by independent tests, on real agents. No fix has been tried, and none has a test of its own yet.

| how it showed | cause, as far as known |
|---|---|
| Beside a known black hole, a cable elsewhere was drained, and a topology without it loaded 0.3 s later. A second, critical `unlocated` finding opened, in 4 of 4 runs. Version 0.3.0 gave a `stale_topology` warning | From reading: `finding/displaced.go` matches whole trains on their traced route, which the drain has rehashed. The untraced one should do |
| With no switch answering traces, `between` said "watched throughout" of 39 s in which a cable was down, in 3 of 3 runs | A crossing that is only inferred counts as shown |
| A `topology load` just after a floor fault, with two agents cut off, left the link listed with its sibling, for 3 of 6 faults | Not known |
