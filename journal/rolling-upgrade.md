# Upgrading the store one node at a time

## Problem
Format 3 adds commands, and changes what two old ones do. Every node must apply the log in the same way. Version 0.1.0 ignores fields that it does not know,
so it would silently drop a finding's new fields and count revisions differently. It stops on an unknown command.

| Option | Why not |
|---|---|
| Only add fields | The replicas drift apart, and a later failover changes answers |
| New commands at once | When a new node is first elected, the old ones stop. A restarted node waits to hear from both others, so an operator who upgrades one at a time is stuck |
| A new leader writes old commands until all are upgraded, as etcd does | Every new feature needs a switched-off form, which stays in the code |
| **An old node leads while there is one** | New features arrive only with the last node |

Only the last was built. A new leader whose data is in an old format asks the voters what they run, and hands over to an old one. If there is none, it commits one entry that
raises the format. New nodes keep the old meaning of old commands, which they need anyway for the log on disk. A node that is down at that moment, or that cannot take the lead
for 5 s, is left behind, and says so when it meets the entry.

## Measured
Three collectors of version 0.1.0 on one machine, at 200 reports/s, were restarted one by one with a fault after each: once leader first, once leader last. All were well 0.1 s after each restart, the longest
time without an acknowledgement was 0.2 s, every fault was named and paged, and each of 1,700 reports was listed once.
