# The timeline lost a pause of all collectors

**Problem.** Three collectors were paused for 7, 14 and 19 s with their clocks held, while real agents ran on. The timeline should catch up to within 2 s,
but could lose up to a whole pause. Only the agents know the time then, and an agent that gets an answer with the old time forgets it.

**First guess.** A heartbeat that waited through the pause bears an old reading, so it is answered, and sets its agent back. The client now needs two replies
in a row to go back. That was not the main cause, since one run still lost all 19 s.

**Cause.** A follower holds an agent that is ahead for 5 s. It forgot that wait only as it took heartbeats, which a follower seldom gets.
In the next pause the wait seemed long over, so it passed the agent to a leader that was still behind. Waits now start anew after a leap, or after 10 s.

| Version | Runs that passed | Worst loss |
|---|---|---|
| 54af0f51 | 0 of 1 | 3.2 s |
| The client's rule alone | 2 of 3 | 19.1 s |
| The follower's rule alone | 4 of 4 | 1.0 s |
| Both | 6 of 6 | 1.5 s |

The first two rows ran beside virtual labs of the lowest priority. These runs show no gain from the client's rule. It is kept because the 3.2 s were lost
in a first pause, which the follower's rule cannot explain. More runs should decide whether it stays.

**Cost.** An agent whose clock really is ahead keeps its reading for one more heartbeat.
