# Names served as identity

## Problem
A renaming split a finding, dropped its acknowledgement and paged again, and could leave a pause or a revocation on the wrong machine.
Five packages each guessed what a load had renamed, and each guess had been patched several times: see [renamed-hosts](renamed-hosts.md), [swapped-names](swapped-names.md),
[swapped-files](swapped-files.md) and [revoked-namesake](revoked-namesake.md). Silences did not follow at all. Four cases were still known:

- With real agents, renaming the far switch of a faulty link paged again in a share of the loads, as a shortlist.
- Giving a switch its name back paged again.
- A load that renamed a paused ToR, merged a rack onto it and moved two hosts off put the pause on another switch.
- `revoke h00.dc1` stopped `h00.dc2`, if both had once joined as `h00`.

## Options for the ids
| | |
|---|---|
| An `id` column in the file | Exact, but no existing file or exporter has one |
| A counter or a random id, given at the first load | Every saved finding, silence, pause and revocation must be rewritten by a migration |
| **A digest of the first name, carried over each load** | Built |

With the last, whatever an older release saved under a name already has an id: the digest of that name. Only the exceptions are stored, so a fleet that never renames stores none.
That holds only if nothing is renamed before every member keeps ids. So a load that renames a device is refused until the group is at store format 6. The alternative was to write both the old records and the new.

The guess remains, since files have no ids, but it is made once, in `topology/match.go`, and is one-to-one. The old one let two ToRs become the same switch.
It also counted a host, and the address of the port that faces it, as much as the ToR's loopback, so two moved hosts outvoted that four to one. A loopback now outweighs everything, unless the switch has kept its name and most cables.

## Findings
The collector gives a new locator the saved findings under the present names, and stamps ids on what it saves. The locator itself did not change, and `hosthealth/renamed.go` went.
I expected to have to key the cabling's ages by id too, since a renaming still looks like new cables there. It was not needed: seven renamings under real agents gave no further page, and nor did the undone renaming (one run each, when the change was made).

A renamed port and a cable that was moved to the next port are the same file. If the move was a repair, relabelling would name a port that was never faulty.
So a finding takes the new names only with harm from after the load, and a closed one does not follow a change of port.

**What this broke.** `between` goes by the topology of the time, so a finding under new names matched no path from before the load, and that time read `clean`.
No test showed it; I found it by looking for code that still compared names. The store now keeps a finding's former names, and lists it under them too (`TestAFindingThatWasRenamedStillBearsOnTheTimeBefore`).
Ids in the saved layouts would be the neater cure, but the index of findings goes by names as well.

A rolling upgrade from 0.4.0 with real agents showed one more: a dead host's finding kept its old name, since nothing published it again. It is now saved when the locator starts (`TestTheFindingOfAStoppedHostTakesItsNewName`).

## Revocations
A certificate has a name and a start, and no id. A revocation is now one record for one machine, with the spans of starts that it covers for each name that the machine has had.
What a host has used is recorded by its id and by the certificate's name. That replaced four records by name (shown, borrowed, handed over, reassigned) and the rule that untangled them.

A short name can now fit two hosts: the one that has it, and one that used the file before it gained a domain. Without that, `h00.dc2` was locked out as soon as another machine joined as `h00`.

**Rejected.** Sparing any certificate that an unrevoked host has used is simpler, but a compromised host could arrange that before its revocation.
Giving a departed host's id to a new name at its address would pass an old pause on to a stranger; only the revocation follows the address.

**Caught in review.** Recording every name of a certificate would have let a name that all hosts' certificates share revoke the fleet. Only names that the host has had count.

**Cost.** Use of a namesake's file that only 0.4.0 saw is not carried over. A running agent shows its file again with its next heartbeat.

## Size
The aim was to delete more than was added, and that was missed: about 1,800 lines came and 1,130 went, tests aside. Ids on cables, findings and silences are new, and the old records must still be read.

**Tests.** `topology/stable_test.go`, `collector/ids_test.go`, `collector/renames_test.go`, `fleet/loading_test.go`.

## A renaming still voided earlier evidence

An independent check found one more place that went by names: the record of since when each cable has been as it is.
A load that only renamed a switch counted as new cabling. Harm from before the load that was reported after it then got no port,
and in one run its 30 hits joined the finding of another uplink.

Keying that record by stable ids would be cleanest, but a leader of 0.4.0 would read every cable as new. So the record is carried over to the new names.
The first fix did that when the leader went from one locator to the next. It cured the three scripts, but amid failovers 3 of 20 faults were still not named, against 9 of 28 before.
Now the load saves the record itself, in the same entry of the log. A renamed port still counts as a moved cable.
