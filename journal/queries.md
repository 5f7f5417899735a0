# Queries on a year of data

## Problem
The goal is 100 ms. It had been measured only inside the store, and only for findings. `BenchmarkYear` in `internal/collector` now times every filter
through TLS and through the command, on 365,000 findings and 11 million reports. The file was in the page cache, and the node and the caller shared 4 cores.

Every filter of findings met the goal through HTTP. Two things did not.

| | Before | After |
|---|---|---|
| `/v1/reports?agent=`, a page of 1,000 | 148 ms | 16 ms |
| The same for an agent with 11 reports, or none | 348 to 358 ms | 2 ms |
| `dropsight reports --agent`, 2,760 reports | 414 ms | 71 ms |
| `dropsight findings --device`, 1,129 findings | 100 ms | 71 ms |
| `dropsight findings`, all 365,000 | 12.8 s | 9.9 s |

## Reports by agent
The query read every chunk, up to 4 GiB. Only the last option was built.

- An index in the file costs scattered page writes in a storm, and a new format that a group in mid-upgrade could not share.
- Pages that end after a bounded scan make each request quick, and leave the command as slow as before.
- A filter for each megabyte skips little: a megabyte holds reports of half the fleet.
- **A list in the leader's memory of the 16 kB stretches that hold each agent's reports,** at about 4 bytes a report. It is only a hint, so a query scans whatever it lacks, and every term builds it anew.

## Decoding
The command spends its time decoding JSON, 35 µs for an average finding. The API now puts each on its own line, so the client splits a page without parsing it and decodes on all processors.
I expected four times the speed on 4 cores and got 1.3 to 1.4. A command's time therefore still grows with what it prints: past about 1,500 findings it is over 100 ms.
Only a default limit would cure that, and scripts rely on the whole list.
