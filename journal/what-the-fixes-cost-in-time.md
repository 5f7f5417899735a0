# What the fixes cost in time

Three benchmarks on a32eb1c (0.3.0) and on 85e6f54, in turn, three times each, on an otherwise idle machine of 32 cores. The three ran side by side. Every run is given.

| benchmark | 0.3.0 | with the fixes |
|---|---|---|
| `BenchmarkStorm` in `internal/locate`, s | 5.27, 5.28, 4.91 | 5.00, **5.73, 6.01** |
| `BenchmarkReportThroughSpool`, µs | 332, 338, 309 | **379, 346, 372** |
| `BenchmarkSecond/clean`, ms | 42, 38, 47 | 41, 41, 49 |
| `BenchmarkSecond/1e-5`, ms | 151, 142, 148 | 109, 140, 97 |
| `BenchmarkSecond/1e-4`, ms | 856, 814, 835 | 633, 796, 782 |

By the medians, a report takes 12% longer through the spool, and a storm 9% longer to locate; the storm's ranges overlap. A simulated second is no slower. The collectors' throughput and the agent's CPU were not timed again.
