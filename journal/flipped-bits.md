# Flipped bits in a running node's store

## Problem
Each record had a checksum, and the whole file was checked at start. That finds a changed value, but not a record that is never reached.
One bit in a key, or in a page's count, made a record read as absent in a running leader: 40 reports were saved twice, a revocation vanished on
every node, and a query gave 184 of 200 reports. Damage met in a write hung the node, because bbolt's rollback after a panic walks the whole
file, panics again, and keeps its lock.

## Options
| | |
|---|---|
| Check the two neighbours of an absent key | Finds a changed key, but not a lowered count or a wrong child |
| Chain each record to the next key | Complete, but a new format: every record of a 12 GiB file is rewritten, and every insert writes two |
| Pebble, which has checksums | 9.5 MB more in every process: see [raft-and-store](raft-and-store.md) |
| **A checksum of each page, in memory** | No change of format. 5 bytes for each 4 kB page, 15 MB for 12 GiB |

Only the last was built. The check at start already proves the file sound, so it can note each page's checksum on the way. A scout then goes down
the tree ahead of bbolt, and the same pages are checked again when the transaction ends, so there is no moment between check and use.
After a commit, the new pages must hold the records of those that they replace, give or take the transaction's own sum. That covers the
pages that bbolt merges unasked, and the moment between its write and the new checksums.

## Cost
The floor is one more pass over each page used, 0.2 µs for 4 kB. `BenchmarkFile`, without the wait for the disk, on three shared cores:

| | before | after |
|---|---|---|
| A transaction that reads one key | 3.2 µs | 7.1 µs |
| Scan 200,000 small records | 12 ms | 19 ms |
| Scan 64 MB of large ones | 18 ms | 22 ms |
| Replace 500 scattered records | 11 ms | 23 ms |
| Check a file of 75 MB | 188 ms | 62 ms |

The check at start got quicker because one walk now does what took a walk, a scan and a look-up of every key.

## Measured
10,000 random damages of an open file, each followed by reads, writes and a reopening, gave no wrong read and no hang (`go test -damages 10000`).
I had guessed that a write which fails with damage has changed nothing. Damage 1,607 showed otherwise: the check after a commit can find
damage in a page that the commit has just replaced. That does no harm, as the applied position is in the same transaction.

## Nodes that differ
A bit can also flip in a value on its way to the store, where it gets a good checksum, and versions that ran side by side may have saved a finding differently.
The file's sum of checksums is a digest of its records that costs nothing. Each node keeps it for its latest entries, and asks the others for theirs.

Having the leader send its digest through the log would be less code, but a damaged leader would then overwrite the sound majority. So the majority decides.
Without one, the leader's copy is taken by one follower at a time, and only while all answer. Nodes of different versions do not compare,
or a newer node would fetch the older ones' copy again after every finding.

The first real upgrade from 0.1.0 ended with a notice to check a sound node's disk: it had saved findings with a severity while the others had not.
So a difference counts as damage only if the node has agreed with the others since it started. Otherwise it is mended the same way, without a notice.
