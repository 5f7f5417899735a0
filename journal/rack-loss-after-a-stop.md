# A rack's loss rose after the repair

Found by an independent test of the operator's tools.

`rack_worst_loss_ratio` rose past the faulty link's own rate 20 s after the repair, when another rack's agents were stopped.
The minute's losses were divided by probes that were worked out from whom agents send to *now*, which for that rack was nobody.

While a pair's losses do not grow, its probes are now taken to be no fewer than they were. Keeping every pair's probes for each 3 s would be exact, but takes the square of the racks twenty times over.
The cost: once traffic has really fallen, the last minute's rate is too low until the losses leave the window.

`TestARacksLossDoesNotRiseWhenItsPeersStop` shows it.
