# A restore locked out hosts that had traded names

**Found** by an independent test of the operator's tools. A load swapped two hosts' names after the backup. After the restore both agents got 409 until they were restarted, and their links went unwatched.

**Cause.** An agent gave up its name only on 404. Collectors give that if they know that the name has changed hands, which the restore had forgotten.

**Fix.** An agent also asks by its addresses after a 409. Answering 404 instead would have cured older agents too, but changes a documented status.

**Cost.** None. Agents of 0.5.0 still need the restart.

**Test.** `TestAnAgentWhoseNameIsAnothersAsksByAddress`.
