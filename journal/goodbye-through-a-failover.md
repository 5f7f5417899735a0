# A failover forgot that an agent had stopped cleanly

**Found by** an independent test of the operator's tools. A test of the core found it too.

## How it showed
An agent was stopped, and the leader changed within 30 s. The host was then `silent` for good, its peers went on probing it, and `rotate-key` waited for it without end.

## Cause
The plan keeps a host for 30 s after its goodbye, in case it is only restarting. For that time the goodbye was only in the leader's memory.

## Fix
The saved settings list the hosts that are leaving. One function says whether a host has said goodbye, by this leader's record or else by the saved one.

## Test
`TestTheNextLeaderKnowsOfAGoodbye`.

## Cost
At most one more commit a second while agents stop and start. A leader that dies within a second of the goodbye still takes it along.

## Attempts and wrong guesses
A new kind of presence would have been shorter, but a collector of 0.3.0 takes any unknown one for absent, and would plan anew for each restart.
