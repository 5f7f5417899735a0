# A change of leader that no event caused

In the first whole run of `4000-agents`, leadership moved at 36 s for no scripted reason. The cause is not known, because that run's collectors' logs were not kept.

Followers stand for election after 0.35 to 0.7 s without a word, and a leader resigns after 0.45 s without a majority. So one stall of that length, in the leader, its machine or its tunnels, is enough.
The leaders' machines lost 2 to 21% of their time to others, and the tunnels from them delivered some control packets over a second late, though not those to other collectors.
In six runs of the realistic played fleet on one machine, the same build fell up to 79 s behind and held up to 8 GB, and every sample that was printed showed the first leader. That points to the machines, and does not prove it.

A leader that resigned for want of a majority said nothing, so its log would not have told this from an election by the others. It now logs that.
