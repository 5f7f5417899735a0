# What an agent claims to have sent and heard

## Problem

The locator took each link's load from the plan, so a host that heard nothing looked like one that lost nothing. It needs
measured counts, and it takes a time that was heard without hits as proof of health. So a count must never get ahead of the hits that belong to it.

## Spans, not seconds

Counts for each second are 120 entries a heartbeat if a new leader is to learn two minutes at once, and a second is too coarse for an onset.
The agent counts in steps of 100 ms and sends stretches of steady rate. On a quiet lab fabric that is one span each way, in a heartbeat of about 750 bytes.

Spans are cut afresh for each heartbeat (43 µs). Cutting them as time passes is cheaper, but the past changes: a train that was lost whole is heard of
later, and the host's counters take back up to 5 s.

A cut needs rates that differ by a quarter, and a z-score against the noise that the series itself shows. With visits that come at random, 280 a second, 100 runs each:

| threshold | steady flow is one span | half the flow shows, within 0.3 s of its start |
|---|---|---|
| 4.5 everywhere | 88 | 99, after 0.8 s |
| **5 in the past, 3 at the newest end** | 94 | 99, after 0.5 s |

A false cut at the newest end is undone by the next heartbeat, and its counts are true anyway. At 4,000 hosts a host gets about 100 visits a second, and half takes longer to show.
Spans arrive 330 ms old at the median and 380 ms at p99. Most of that is the time that a train lost whole takes to be noticed.

## Stop, or leave a hole?

Leaving a hole around each unreported train keeps spans fresh, but removes exactly the moments with loss: what is left flatters every link. So Heard stops at the first
harmed train that the leader does not know of. A hole is left only where the sender has not answered in 2.1 s, since one dead peer would otherwise stall every receiver.

Heavy loss on a host's uplink would then put holes in every peer's spans, because the answers are lost too. Two things prevent that. An answer speaks for the 255 windows before it. And an
unanswered train leaves no hole if the same pair has a vouched loss within 2.1 s, as it cannot pass for healthy. In the engine's tests, 60%, 95% and 99% loss give about 290, 270 and 100 hits in 3 s.
I did not send answers in many copies: enough to matter at 99% would triple the sends of an overloaded fleet.

Warnings are sent once. After a failed heartbeat or a new leader, the agent forgets that it sent them, and Heard falls back until the reports are saved.

## Which way is the black hole?

A one-way hole leaves both ends unanswered. The end that still hears its peer can tell: the peer keeps asking for an ack that it was sent.
A closer alone does not show that. One lost ack causes one, and a small fleet sends none, because the next visit comes first. So a header flag says that an ack is a second overdue.

Every host has unanswered visits to a dead rack: at 4,000 hosts, thousands a second. They are batched, with waits that double up to 16 s, but a rack's first goes at once.
Lost acks must reach the leader before Heard passes them, so heartbeats repeat them until their report is made.

## What went wrong

- A receiver excuses gaps for 4.2 s after its own trouble, back to the stream's last arrival. A pinned stream has none, so every retest lost in that time was excused. The test that balances all probes found it.
- After a pause, peers' overdue flags looked like lost acks.
