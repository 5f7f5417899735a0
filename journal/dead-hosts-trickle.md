# A trickle for a dead host

## Problem

Peers probed a silent host in full for three hours, in case it came back without reaching the collectors. Among nine real agents, a host got 36,800 packets/s alive.
Dead, it got 38,000, and 46,500 once the plan had raised the rates to make up for it. A leaf hands packets for a neighbour that answers no ARP to its CPU, through a policer of a few hundred a second that other traffic needs too.

## Who decides

| option | verdict |
|---|---|
| Each sender backs off from a peer that gives no acks | A black hole and a dead link give none either. Their findings would lose their evidence just when they must stay open |
| The collectors list the host as absent | A host that returns cut off from them, with orders to send nothing, is never found. And a new leader does not know at once who is only cut off |
| **Both must agree** | Chosen |

The orders list the silent hosts. A sender drops one from its rotation only if it has neither heard it nor had an ack for 10 s, and takes it back at its first packet, with no word from the collectors (`sender/dead.go`).
The list is part of the assignment's version. The plan's own version would not do: it stays the same when a rack is paused, powered off and then resumed.

Each sender's period is the roster's length over four, with a phase of its own. So a dead address gets four probes a second at any size of fleet, and traces of some.

## What the trickle is

The first version sent closers, which ask for an ack and are no evidence. The scorer passed it. But a host's cable that is dead, with control traffic in-band, looks just like a dead host until it returns.
With the cable dead from 1 s to 71 s, the finding stood so when the virtual lab stopped:

| | loss until | state |
|---|---|---|
| Full rate | 69.4 s | Open |
| Closers | 44.8 s | Closed |
| **Visits of one probe, reported if unanswered** | 69.1 s | Open |

Those visits get no closers or reminders, which would be 40 packets each, and they raise no retests.

## Results

Among the same nine agents, the dead host gets 6 or 7 packets/s from 40 s on, traces included.

Few scenarios keep a host dead for 30 s, so seven that do, or that cut one off for that long, were played in two timings each. They had a host's cable dead in-band, either way or both;
a black hole, a dead uplink and a floor fault beside a dead host; and a floor fault towards a host that is only cut off, or that returns so. All 16 faults were named at the full rate, and with closers.
The two with a dead cable or way out were played again with single probes, and passed.

Tests: `TestOnlyAPeerThatIsSilentAndUnheardGetsATrickle`, `TestAgentsLearnWhichHostsAreSilent`.

## What is left

The first 30 s are at the full rate. So is all that comes from agents of 0.4.0, from agents that cannot reach the collectors, and while most of the fleet is silent.
