# What the fixes since 0.5.0 cost in time

35e772d8 and 24564572 ran in turns on an idle machine with 32 cores. Every run is given, in seconds.

| work | 0.5.0 | with the fixes |
|---|---|---|
| `BenchmarkStorm` of the locator | 5.29, 4.61, 4.78 | 4.83, 4.78, 5.81 |
| `ports/weak-beside-heavy` in the virtual lab, with agents and collectors | 10.6, 12.2, 8.1 | 10.9, 8.6, 8.4 |

Neither difference stands out from the spread. Uploads and retention under load were not timed.
