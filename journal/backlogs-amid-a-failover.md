# A failover amid backlogs without tallies leaves shortlists (open)

**Found** by an independent test with played agents. The leader was killed, or a topology loaded, within a second of 36 backlogs. In 14 of 15 runs, 2 to 4 of their 18 faults got only a shortlist. In the other, one fault got no finding, which did not repeat and is untraced.

**Likely cause.** Those agents send no tallies, so a locator learns their traffic from the counters in heartbeats. A new locator has none from before it began. With tallies in the backlogs, as real agents send, all 18 were named in both of two runs.

**An attempt that failed.** A hit that is over 8 s old already vouches for its hosts' traffic. We extended that to hits of over 4 s from before the locator began. One run of two still left two shortlists, so it was undone.

**No test yet.** A lone fault on a host's link, from such agents and just before a new leader, was named at each of 12 timings in the locator's own rig. So it seems to take the neighbouring faults too.
