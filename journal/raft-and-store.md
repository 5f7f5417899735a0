# The Raft library and the store

## Problem
The collector shares its binary with an agent that may use 25 MB, so whatever it links is paid for on every server. It must also
survive disks that lie, which Raft libraries assume away.

## Raft
etcd's library is a state machine that leaves disk and network to its caller. The rejoin rule needs exactly that: it drops votes before
Raft sees them and moves terms from outside. hashicorp/raft runs its own loop and transport, and was ruled out on paper for that reason.
Linking etcd's costs 2.2 MB of RSS in an idle process.

## Store
Small programs that link one library. The write is one synced 220 kB value every 10 ms, which is the log at 50,000 reports/s.

| | RSS when idle | Binary | Write p50 | p99 |
|---|---|---|---|---|
| A plain file, appended to | 3.8 MB | 5.5 MB | 0.7 ms | 1.5 ms |
| **bbolt** | 4.0 MB | 6.0 MB | 1.7 ms | 6.0 ms |
| Pebble | 13.3 MB | 24.8 MB | 0.7 ms | 2.3 ms |

Pebble is faster and has checksums, but 9.5 MB is over a third of the agent's budget. A log file of our own would save 1 ms of a 100 ms
allowance, for a second format to get right. So both the log and the state are bbolt files, and a snapshot or backup is the state file itself.
Installing one is a rename and a restart within the process, the same path as after a disk error.

## What bbolt does not check
It has no checksums on data. Each value now carries a CRC of key and value, and the file the sum of those, which catches lost and revived records.

I guessed that reading every record by scan and by key, with memory faults turned into errors, was enough (06d1485). A test that damages
a file 1,500 ways crashed the process: a wrong key length in a branch page passed both reads, and then faulted in a goroutine
that bbolt starts itself. Reading its code showed two more holes: a wrong page number can loop for ever, and a damaged meta page silently
undoes the last commit. So the pages are now walked with every bound checked before bbolt opens the file. That ties 130 lines to its format.

## Layout
- Ids are kept as ranges per run, apart from the reports. A run is one record however long it lasts, and a repeat is still refused after retention.
- Reports are stored in 16 kB chunks as the CBOR that the leader made. Followers never decode them.
- A finding keeps its own copy of the reports that it lists, so the two retentions are independent.
- There is one index, by revision under each of a few terms, whose entries hold enough to filter. An index by time was not needed:
  with 365,000 findings (1 GB), the worst query scans it all in 28 ms, and one by device takes 0.2 ms.
- The file has no index of reports by agent. It would turn each batch into thousands of scattered page writes, for a rare query. [queries.md](queries.md) has the one in memory.
