# Who vouches for a loss, and when

## Problem

A gap in the positions is not yet loss. The sender's qdisc may have dropped the probe with no error, the receiver's ring may have
overflowed, or the probe may be late. And in a mesh of 4,000, the next probe of a pair can be 27 s away.

## Choice: the sender vouches when asked

The obvious design puts the sender's "this window is clean" into the next window's summary. That needs the qdisc's counters
read before every summary, 50 netlink dumps a second; one dump a second already takes 2% of an agent's time. And a receiver has to ask the
sender for a trace anyway. So the answer to that question carries the sender's word too, after a fresh reading of its counters. A clean fleet pays
nothing, and no answer means `unknown`.

Each probe states its own window's count as well as the previous one's. So a partial loss is known from the train itself, and only
a train that vanishes whole needs a later summary. The last train of a visit doubles as its closing probe, which leaves one acknowledgement per visit as the whole overhead.

The question goes out 15 ms after the gap shows, not after the 2 s wait for late probes. The trace is then taken before routes
are likely to have moved, and costs no time to finding.

## What went wrong

- **Closers fed an outage.** Every unacknowledged visit was retried 19 times over 10 s. In the first run of 1,000 agents the lab fell behind at start-up,
  acknowledgements came late, and each agent sent about five closers per train. They took 23% of all CPU against 15% for trains, and the lab never recovered:
  131 million packets dropped. Closers now get a third of a tick's trains, and repeated questions 200 a second.
- **One stamp for a whole tick.** The sender refused to vouch for a tick whose sends took over 15 ms. On the Linux fabric, without offloads, that was most ticks,
  and floor faults with 22 and 25 dropped probes went unreported. Each train now has its own stamp.
- **A real clock step looked like delay.** The kernel stamps packets with the wall clock, so those in the ring during a step were put up to a tick off. On separate machines
  each step gave 1 to 4 delay hits of 21 to 29 ms. The test seam had hidden it, by shifting old and new stamps alike. It now shifts only new ones:
  24 steps gave 59 reports before the fix and 24 after.
- **Visits were cut short by a plan with no peers,** which left their last windows without a summary. The property test that balances every probe against one counter found it.

## How long a receiver stays blind

Part of a train may come 2 s before the rest, so a receiver excused every loss for 2.1 s after its own start or drops. In a rolling restart that put a `first_loss` 118 ms late.
But nothing arrives before it is sent. The sender's answer carries two of its own stamps, which give the train's age, and it answered after it was asked. That bounds the sending time
on the receiver's clock, so the blind spell now ends with the trouble.

## Losses just before a stall

A probe that is missing may yet come, into a ring that has overflowed by then. So an overflow excused the 2.1 s before it, which is all of a brief fault.
`scenarios/hosts/stall-after-fault.yaml` has two such faults.

Strictly the host cannot know. But the probes of one train take one path within microseconds, so a few that are missing for 100 ms are lost, unless the fabric pulls trains apart,
and a receiver sees that when it does. Those now count, if it has seen none of that for a minute. The price: reordering by over 100 ms that begins just before all of its receivers stall, and ends before they wake, passes for loss on its own link.

Two cases keep the full margin. A train that is missing whole may stand in a queue. And some drivers' counters lag by seconds, so only the ring's overflow has an exact start.
A receiver that is killed still takes its last 2.1 s with it.

## Total loss, sooner

A dead link took 7.6 s: 4.5 s for an ack that may be delayed by 2 s each way, and then 2.8 s in the locator, for the other senders' reports.
I first meant to add a provisional warning. It would have needed a second channel, and a way to take it back. An unanswered visit already claims nothing until the peer has spoken, so it can simply be reported earlier.

- After 0.6 s a sender marks its closers as overdue, and the peer reports any such that reaches it. That takes 3 s at most, however slow the way back.
- A sender that got such a closer out in time gives up after 2.4 s, and any other after 4.5 s as before. The limit on closers makes that necessary.
- Most senders' reports are now in before the peers' word, so the locator waits 1.8 s.

Dead links and switches then took 5.2 to 5.5 s in the lab. The rest is the peer's next heartbeat and that wait. The locator's later trial of such verdicts adds 1.2 s.

The peer used to report a reminder only if its own ack was 0.5 s old. With one visit to a peer in 40 s, and 2 s of delay both ways, that could come after the locator had decided, so the ack had been the only guard.

Where both directions die, the first visit without an ack may have arrived, and `first_loss` was up to 67 ms early. It is now put a tick later.

## Healthy counters

`rx_dropped` rises on healthy servers, and some drivers put real overflows there too. Ignoring it risks a false blame, and trusting it blinds the host. The agent learns how fast it rises
in seconds when no probe went missing, and doubts itself only above three times that, or when a CPU's backlog dropped too. Learning from all seconds would teach it that a lasting overload is normal.
