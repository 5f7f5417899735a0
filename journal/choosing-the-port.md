# Choosing the port

**Problem.** A 0.03% fault gives about 20 hits, and each crosses six links. A healthy link between two faults collects
as many hits as either. On the lab's fabrics, of 16 to 80 hosts, that is the usual case and not a corner.

**Yardstick.** At 4,000 hosts the first version named 2,000 of 2,000 faults, which taught nothing. So every option
was run on a deliberately crowded fabric: 24 hosts, 4-way ECMP, a new floor fault every 500 ms, so four at a time
(`lab simulate --every 500ms` on the topology of `scenarios/ports/ten-at-once.yaml`).

The figures here are from before warnings. [Overlapping faults](overlapping-faults.md) carries on from them.

## What a site is compared with
A site is named when the best account with it beats the best account without it, where an account is a set of faults
and each fault costs a penalty. Comparing with one rival at a time cannot see "two faults, not one between them".

| version, 1,600 faults | named | false blames |
|---|---|---|
| Ports with a recent finding get a lower penalty; traffic through known faults is left out (0886b5f) | 95.2% | 1 |
| No favour for old findings | 97.6% | 2 |
| Light known faults join the trial with their hits | 98.5% | 0 |
| Final (8d93ca0) | 99.1% | 1 |

Wrong guess: that a port which failed a minute ago is likelier to fail again, so deserves a lower bar. True, but on a small
fabric half the ports have failed lately, and their closed findings took their neighbours' new faults.

## The margin
12,000 faults, at 3830d0a. The first margin applies while evidence still arrives, the second once it has stopped.

| margins (log likelihood) | named | shortlisted | false blames | median |
|---|---|---|---|---|
| 3, 3 | 98.07% | 26 | 6 | 2.73 s |
| 6.5, 6.5 | 98.38% | 54 | 2 | 2.77 s |
| **9, 6.5** | 98.29% | 63 | 1 | 2.78 s |
| 12, 6.5 | 97.44% | 80 | 2 | 2.87 s |
| 12, 12 | 96.44% | 308 | 1 | 3.10 s |

Above 6.5 a higher margin buys no fewer false blames, so the last one or two are not a matter of margin. They remain:
about one in 10,000 faults at this crowding, and none seen at 4,000 hosts.

## The threshold
A lead must score the log of the number of chances that the background gives in a month. A month cannot be simulated,
so the threshold was lowered until false findings came. 80 hosts, background 1e-5, 2 fleet-hours for each row:

| threshold | false findings |
|---|---|
| as shipped | 0 |
| lower by 8 | 0 |
| lower by 12 | 22 |
| lower by 16 | 32 |

The count levels off because other rules take over. If it falls by e for each unit from the 22, the shipped threshold gives 0.05
a month. That is an extrapolation, and it assumes that background losses are independent.

## Measuring the background, twice wrong
- Faults not yet convicted count as background and hide each other, so stark leads are held out of it. At first the hold
  was permanent and took a lead's whole window. Each hold lowered the estimate and brought on the next: in the lab it went from 1e-5
  to 4e-8 in 9 s, and every ToR got a finding. Now a hold lasts 8 s, and leaves the site's share of background in place.
- The comparison with the rest of the fabric allowed 10% for uneven loads, and charged that on every hit in the fleet.
  Small fabrics did not show it. At 4,000 hosts and 1e-4 it named 0 of 1,200 faults (fixed in 48eda30).

## Silence from a witness is not health
Loads decide between a link and a wider one that all its hits also crossed. The lab showed this failing when a rack-mate was
cut off (its neighbour's link was named) or overloaded (a shortlist). Hosts in trouble or behind with their reports are
now taken out of the loads, and with patchy reports a host's link needs hits traced over two uplinks.

## The first loss, when faults overlap
A probe that crossed two faulty links could be either's. It goes to the fault whose own hits make it likelier, which is
the best that can be done and still sometimes wrong. `first_loss` is within 50 ms for 99.95% of faults at 4,000 hosts,
for 98% on the 64 hosts of `main-job` with four faults at a time, and for 93% on 24 hosts. So `main-job`, which
allows no miss, fails on one or two such faults in many runs. Giving the probe to both findings would mostly pass the scorer,
and make one of the two wrong every time, so it was not done.
