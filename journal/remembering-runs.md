# Knowing that a host has run before

## Problem
An agent says `restarted` itself only if its disk shows an earlier run. Otherwise the leader has to notice a new run in the heartbeats, and those are not replicated.
A separate check found 4 of 29 host events unlabelled, all restarts on an empty disk during a failover. `scenarios/hosts/restart-in-failover.yaml` reproduces it.
Writing that scenario showed a second gap with the same root: an agent that died for good during a failover was never called `silent`, because the new leader had never heard of it.
The release before this change labels 0 of the scenario's 6 events, and this one 6.

## Options
None but the last was built.

1. Every start sends a report, and a second one for a host is a restart. Reports expire after 30 days, and agents run for longer.
2. The heartbeat's reply says "you are not the first", and the agent reports it. That leaves out agents of the earlier release, and the dead.
3. All runs in the settings, beside each host's presence. At 40,000 hosts, each restart would rewrite a megabyte.
4. **One 16-byte note for each host, saved in the same command as the findings of that step.** Either the label and the new run are both on record or neither is,
   so the next leader labels exactly what its predecessor did not. A fleet writes once for each start of an agent, and nothing otherwise.

A leader of the earlier release labels restarts but saves no run. So a note also says when it was saved, and a later `restarted` finding for the host overrules it.

## What is left
A host's very first run is saved within about 60 ms of its first heartbeat. If the leader dies in that moment, and the agent also restarts on an empty disk before it reaches the next, the second run counts as the first.
