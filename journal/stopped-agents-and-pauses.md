# An agent that was stopped during a pause

## Problem
`pause` said "6 of 6" with one agent stopped. That agent then started while cut off from the collectors, and probed from its cached orders. Resuming from the cache is wanted: a crash during a partition must not blind a host.

## Options
- Never resume without the collectors. A host in a long partition would then stay blind after any crash.
- Only name the stopped agent. The pause would still not hold.
- **Resume unless the collectors heard the goodbye.** They then take the host to send nothing, and its peers stop probing it, so resuming gained little. An agent that crashed, or whose goodbye was lost, shows as silent, and `pause` names it.

The agent saves its orders as paused, as it does when it is dismissed, so the spool's format is the same. It costs a whole assignment on each clean restart, where an amendment did before.
`pause` counts only the agents that hold the order, and names the stopped ones too, since one of an older version still resumes.
