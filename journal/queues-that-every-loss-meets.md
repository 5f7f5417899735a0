# Queues that every loss meets

With 4,000 real agents on 64 machines, a cold start named its standing faults only after 138 to 169 s. In simulation it
had taken under a minute. The first guess was that the locator was too slow for 50,000 losses a second.

A tape of the first 17 s showed otherwise. Taking in evidence cost about half a core. The first census had 67 suspects
and named 11, and 53 failed one test alone: a quarter or more of their losses showed a queue. So did 30% of all losses,
since the tunnels between the machines held trains up. Queued suspects make no flood either, so the flood counted as
over. The search then got 350,000 losses that no finding had, and took up to 8 s a step.

A suspect is now queued only if a quarter of its losses show a queue beyond the share that the healthy fabric's do. That
share comes from the traced losses that crossed no link which stands out. It is at most a half, and errs low if they are few.

| that tape at its own pace, one run each | named by the first census | named in all | longest step |
|---|---|---|---|
| A fixed quarter | 10 | 10 | 8.4 s |
| Beyond the usual share | 57 | 90 | 2.9 s |

The tape holds only 10 s of reports, and its truth was not compared with the names. A simulated fleet's trains meet a
queue only in a burst, so it could not show this.
