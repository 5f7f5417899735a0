# An agent with a full disk probed through a pause

**Found** by an independent test of the agent. It was stopped cleanly, `pause` counted it as stopped, and it started again out of the collectors' reach: 5,950 sends in 8 s.

**Cause.** It said goodbye first, and then tried to write paused orders, which failed. A pause that came while the disk was full was not cached either.

**Fix.** The cached orders are renamed before the goodbye, which needs no room, and a run that finds them under that name starts paused. If the rename fails there is no goodbye, so the collectors call the host silent and `pause` says so.
If the goodbye goes unheard, the rename is undone. A pause that cannot be written renames them too.

Deleting the file was simpler, but loses the former run and the timeline, and cannot be undone for an agent that is merely cut off.
At first the rename's sync came out of the second that the goodbye has, so a slow disk would have made a stopped agent silent.

**Test.** `TestAnAgentThatCannotWriteStillWaitsAfterAPauseOrAGoodbye`.

**Left.** If the goodbye is heard and only its answer is lost, the agent takes it for unheard.
