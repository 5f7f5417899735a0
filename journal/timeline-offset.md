# Placing an agent on the fleet timeline

**Problem.** Witnesses are lined up to a few milliseconds from one heartbeat a second. Replies queue behind busy processes, a host's
clock may drift by 500 ppm, and a failover steps the timeline a little. Drift is also a host finding, so noise must never look like it.

**Idea.** A heartbeat is not a point with noise but a hard bound: the timeline read `now` between sending and receiving.
- A short exchange sets the offset. A slow one moves it only as far as its bounds demand, so delay is ignored and a real step is followed at once.
- Every pair of exchanges bounds the rate. The agent reports the middle of what all pairs allow, and only once that range is within
  25 ppm either way, or a third of its own value. For a true rate of zero the range holds zero, so delay alone cannot yield more than 25 ppm.
- Exchanges that no one rate fits mark a step, and the older ones are dropped. A new leader drops them all.

Simulated: 100 seeds of 300 heartbeats a row, with exponential queueing each way. "Slow" adds up to 300 ms to 30% of replies. Each figure is the worst
seen after the first ten heartbeats; offsets are read just before the next one. The comparison is in commit f186f45.

| drift, mean queueing | offset: last exchange | shortest of 10 | bounds | drift error: least squares over 10 | bounds | heartbeats to a first figure: median, worst |
|---|---|---|---|---|---|---|
| 0, 50 µs | 0.29 ms | 0.05 ms | 0.29 ms | 20 ppm | 8 ppm | 9, 12 |
| 100 ppm, 50 µs | 0.39 ms | 1.0 ms | 0.29 ms | 20 ppm | 8 ppm | 7, 10 |
| 100 ppm, 200 µs | 1.3 ms | 1.2 ms | 0.91 ms | 78 ppm | 22 ppm | 11, 15 |
| 100 ppm, 1 ms | 5.9 ms | 2.0 ms | 1.2 ms | 389 ppm | 33 ppm | 18, 29 |
| 0, 200 µs, slow | 150 ms | 0.33 ms | 0.88 ms | 17,503 ppm | 13 ppm | 13, 19 |
| 500 ppm, 200 µs, slow | 150 ms | 5.8 ms | 0.88 ms | 17,494 ppm | 33 ppm | 5, 8 |
| 0, 5 ms, slow | 165 ms | 8.3 ms | 3.4 ms | 17,343 ppm | 20 ppm | 73, 214 (some runs never) |

The shortest of ten is better on a perfect clock, since bounds take any exchange under 2 ms as it comes. It falls behind under drift, and holds
on to an old timeline for ten heartbeats after a step. Least squares would call healthy hosts drifting on any busy machine.

**The price.** A drift of 100 ppm is known in 10 s only on a quiet network. With 1 ms of queueing it takes 18 s, and until then the agent says nothing.

On a busy machine, healthy hosts said nothing for a whole run, and the collectors wanted three figures before they judged one. So a clock 2,000 ppm off went unlabelled in two runs of two.
An agent without a figure now sends its bound, and the fleet's median is a range.

**Cut off.** The last rate carries on: at 500 ppm an hour adds under 50 ms in the test, against 1.8 s uncorrected. The anchor is saved with the boot
id, but only when the saved one is 5 ms off, or the orders change, and then at most every 5 to 10 s at a random moment, so that a new
plan does not make a fleet sync its disks at once. After a reboot only the wall clock is left, and the first exchange overrides it.
