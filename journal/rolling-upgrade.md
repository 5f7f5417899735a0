# Upgrading the store one node at a time

## Problem
A new format adds commands, or changes what old ones do. Every node must apply the log in the same way. An old version ignores fields that it does not know,
and stops on an unknown command or format.

| Option | Result |
|---|---|
| Only add fields | Not built. The replicas drift apart, and a later failover changes answers |
| New commands at once | Not built. When a new node is first elected, the old ones stop |
| An old node leads while there is one | Released in 0.2.0 (7a03455), and wrong: see below |
| **A new leader writes the old format until every member reads the new, as etcd does** | Chosen. Each new feature needs a test of the format in force |

## Why handing over failed
A new leader that cannot write the old format has nothing to offer while no old node can lead. So 0.2.0 gave up after 5 s and raised the format. It also tried only the first
old node by address. With one node of three upgraded, and that first one fetching a snapshot at 2 MB/s, both old nodes met the entry and exited, for good.
Waiting without a limit would instead stop the group whenever the last old node is down, which is a step of every upgrade.

The guess that writing old formats would spread through the code was wrong. Format 2 takes one function of 15 lines, and format 3 none.

## The rule
While the data is older than its program, the leader asks every member twice a second what it reads, learners too, and commits the lowest answer. Silence holds the format back,
and no answer is remembered, since a node may be put back to the old version. A new group starts at the lowest too. A node that reads less than the format in force is not added.

## Measured
Three collectors of 0.1.0, and again of 0.2.0, went through six stages: all old; one new, which leads; an old one wiped, and then leading; two new with the old one down for 7 s;
the old one back and leading; all new. In each a fault was named and a silence saved. No node exited, the format rose only at the last, and each of 180 reports was listed once.
