# An agent that is short of CPU

## Problem
1,000 agents overloaded 32 cores during start-up and stayed there. 130 agents on 4 cores do the same, with a background of 1e-5 and a standing fault.
A profile of that state showed no one hot spot, but four things that grow with the overload:

| feedback | size |
|---|---|
| Acks come late, so senders send closers, which are acknowledged too | About 15% of the agents' CPU |
| Each stall is a report, which three collectors commit | The collectors took 1.0 of the 4 cores |
| Readings of the drop counters queue for the `rtnl` lock, which all namespaces share | 500 to 950 of 1,000 agents were waiting for it |
| Ticks that are missed save only the wake-up: the next one sends up to three ticks' probes | |

I expected start-up itself to be dear. It is about 45 ms of CPU an agent and flat: page faults are 15% of the first second, package initialisation 9%, opening 256 sockets 7% and TLS 4%. I left it alone.

## Shedding
After a pause, an agent halves its rate, down to an eighth. From a half on it ticks every 40 ms. It sends one closer a tick and no follow-ups, and reports every 5 s.
It halves again at each gap of 100 ms, and regains an eighth for each second without one. Tallies count what was sent, so the locator needs no change.

170 agents on 4 cores, which is about 1.2 times what they hold, with five faults. One run each of the same commit:

| | named | healthy links blamed | the lab's own drops | probes/s | median agent |
|---|---|---|---|---|---|
| No shedding | 1 | 122 | 2.5 million | 2.1 million | 1.41% |
| **Shedding** | 5, within 9.3 s | 0 | 0 | 3.8 million | 1.03% |

Nearly every host is labelled `paused` in both, which is true. With 130 agents, 39 were labelled in one spell of 6 s, and the stalls then ended.

100 agents beside 60 busy loops for 10 s: 69 were labelled, the last stall came within 6 s of the loops' end, and four floor faults that began 13 s after it were named in 2.5 s.

**When to begin.** Beginning at a gap of 100 ms would keep more labels away. But a busy server would then probe its own uplink less, and nothing would say so.
So only a pause, which is a finding anyway, begins it.

**Stopped or starved.** Sending less does not help a process that was stopped, and would leave its link thinly probed for 7 s after each pause.
The threads' `schedstat` tells the two apart. The first version read it at every late tick, which took 6.7% of the agents' CPU: one more feedback. It is now read every 2 s, and after a pause. [One short wait](harmless-tests.md#two-cores) begins nothing.

## The lock
Resting after a slow reading was not enough: 1,000 agents still ask faster than a lock is passed on when each holder waits milliseconds for a core.
Reading less often on a calm host would widen the time that one harmless drop makes the host blind for. Instead, `/proc/net/dev` and the kernel's announcements, which take no lock,
say whether a reading could show anything. That holds only for devices without a qdisc or a driver's counters, so a real server reads as before.

## The end of an outage
`isolated-racks` and `dead-switch-tor-hosts-down` labelled 4 to 9 healthy hosts `paused` in every run. The labels were true, and came not during the black hole but in the second after it.
Receivers then found 30,000 lost trains, each of which cost a question and an answer. The agents went from 0.8 to 1.9 cores for 1.5 s, while the leader was busiest too.
Spreading those messages over ticks had only moved them. One question now covers 17 trains of a gap, and the burst lasts half as long. Gaps of under four trains are asked about singly, so each still gets its trace.

## What it does not cure
`main-job` on 4 cores: 64 agents, the forwarders and the leader's locator need all of them. Giving the collectors the agents' priority left 33 hosts labelled, against 48.
