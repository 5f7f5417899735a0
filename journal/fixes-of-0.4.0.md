# Every fix of 0.4.0, with its cost

This was the changelog's entry. At 4,000 words it told a user too much, but it is the one place that lists what each fix cost.

## Fixed: lost data and undone commands

- A removed collector led a group of its own when restarted. After a group had grown, nodes with lost disks started without the added nodes' data. A node of an earlier restore of the same backup could wipe the group.
- `--trust-disk` let a node vote that had just set its own file aside as corrupt, which lost reports. It now waits until the `*.corrupt` file is moved away.
- A bit that flipped in `state.db` while a query read that record was served. Large records are now checked twice.
- `members remove` could leave one copy, stop the group, or undo a later `members add`. It now waits its turn, and is refused while an added node has no copy or those that remain cannot save. A refusal takes 4 to 8 s.
- Loading a topology changed saved findings' places, and opened findings about the past. Harm on a changed cable that is first reported after the load now gets no port. That of the last seconds before it joins a like finding between the same racks.
- Findings' revisions were used again after a second restore. A restore brought back the error that a collector's clock had at its first start, which ended silences.
- A collector that was rolled back, rebuilt, upgraded, or restored elsewhere or with its first file undid a `topology load` or later flags. New files on a node with an empty directory now count only once most nodes have been rebuilt with them.
- A command that had failed could take effect after a later one. Each command now costs two more round trips. 503 always means that nothing was done.
- An agent that stopped on a full disk probed after a restart. Replacing a host or adding a rack froze the other agents' orders, and with them `pause`.
- A renamed host's reports were refused for ever, as were those of one that returned with another address. It lost its pause and revocation, and `rotate-key` did not wait for it. `init` overwrote hosts' keys.
- A new leader saved a second copy of findings that had closed over 2 h before: once all other reports had aged out, or after a slow upgrade from 0.1.0.
- A finding listed reports that were gone, and one that had expired could come back, however late its reports had been.
- Evidence that an agent had merged and delivered was saved again after its disk was rolled back. A merged report now lists the ids that it `replaces`. What earlier runs left now loses detail first, and is merged only once restarts have filled the spool. The oldest 2.4 MB never is, so newer reports then keep less detail.
- The parts of a merged report now share one upload, of up to 16 MiB, so that a rollback between them doubles none. Garbled packets make such reports. Older collectors get the parts one by one.
- A load that gave a host's name to another machine moved its pause and revocation with the name, and left both agents with each other's orders. Such agents now send one more heartbeat after each start.
- `revoke` missed a host's file for a former name that another host has. That host is now shut out too if its file is from before the load, and such a load takes 1 s longer. Past 10,000 revocations, none could be lifted.
- An upgrade from 0.1.0 undid a load with a file that was edited before it. After a restore at other addresses, flags that had been set back since the backup did not take effect.

## Fixed: security

- A revoked host got back in once it left the topology, when its address got a new name, even during the `revoke`, when it returned to a name that had been revoked before, or under a new leader. `revoke` did not stop an agent whose certificate had expired.
- `rotate-key --force` could put in use a key that a revoked host held.
- `revoke db1` also stopped `db1.dc2`, whose file could in turn speak for `db1`. The leader now keeps a note for each host that uses a certificate with a domain which its name lacks.

## Fixed: hangs

- A leader that could commit nothing went on leading. It now steps down after 4 s. One that the others cannot call is replaced in under half a second.
- A large topology, or a follower far behind, never got across a slow link. A leader without free inodes never caught a node up. Agents could take all of a node's connections.
- A node never caught up if the group logged 1 GiB during one copy of `state.db`. A repeated copy now carries only the blocks that changed, for which the receiver reads its file twice.
- Commands pass over a collector that hangs. `pause` and `revoke` no longer wait while a topology is planned.
- With one collector of five down, another whose disk failed deposed the leader every few seconds. It now waits up to a minute between such tries, so it may return that much later.
- Standing faults slowed the naming of new ones, and findings that overlap could hang the leader. `plan` ignored signals.

## Fixed: alerts and the drain hook

- A fault that returned, or turned critical, never paged if its reports came after it was over.
- dropsight's own silence could mute an alert for a day. An Alertmanager that refused reads got no page. Each batch now takes one more read.
- Acknowledging one dead host muted later ones. A slow webhook held up other pages, and one on the leader's loopback blocked the handover.
- A changed `--alert-label` left alerts firing. A member of an Alertmanager cluster that had been away paged again.
- With a `group_wait` or `group_interval` over 5 minutes, a change of leader could resolve a brief fault before it had paged. A new leader now repeats such an alert once before it resolves it.
- A leader that alone could not reach Alertmanager kept the lead while only repeats were due, so an alert that Alertmanager had lost stayed missing. It now hands over.
- A leader that woke from a hang could fire an alert that its successor had resolved. Each post to Alertmanager now costs one more round trip among the collectors.
- A new URL for the same Alertmanager left the alerts of findings that had just closed firing for a day. The leader now lists its alerts every 30 s, and resolves those.
- A shortlist that gained links, or changed entirely, sent webhooks no `updated`.
- The hook drained beside a dead cable, after a failover, and on stale events. It now waits for traces over the other links, so a brief fault may be over first.
- The hook counted on a link that was dead towards a leaf, and on a parallel cable that was down. `crossed_ago` no longer vouches for either. So the hook drains nothing that leaves a switch relying on parallel cables which replies do not tell apart.
- A total loss with only a shortlist paged again after `resume`, and a link that dropped every frame did so when ARP expired. Each now keeps its finding, which in the second case names the cable while both directions are dead. A way back that outlasts its link, or a loss with new victims after a pause, gets its own finding and pages. So can a way back that is not told from its siblings or its switch. Without an inquiry, it also pages again unless traces show that its lost trains got to its switch, since a null route there takes the same trains.
- After a change of leader, a cable that had died one way first could get a second finding for that direction, and page again.
- The way back of a link that is dead one way passed for drained, so its later loss got a list of healthy links. Its weight is now kept, and a drain of it shows up to 10 s later.
- A load that renamed a port, a switch or both switches of an acknowledged fault paged again. The new finding now `continues` the old one, and keeps its acknowledgement.
- The last host to stay down remained under the alert of one that had come back.
- One paused host turned off `DropsightNotWatching`. `dropsight_hosts_paused` is new.

## Fixed: healthy links and hosts that were blamed

- A cable paged after a change of port or key, a reboot of an agent or of all collectors with a wrong clock, a briefly wrong route, or a NIC that left and returned. A start after all collectors have rebooted takes up to 3 s longer.
- A zero UDP checksum, ECN beside re-marking and a route that moved in mid-train passed for corruption. Late probes stayed lost once their hits were merged.
- A load that added or removed a host closed a dead link's finding elsewhere, and could get its sibling named.
- A link was named for a NIC's own drops when its agent died, for a paused virtual machine, and for a bridge's firewall. Behind a bridge without offloads, each probe is now a send of its own.
- A switch that filtered a rack's traffic after the TTL check now and then had its link to that rack named. A link that dies within 5 s of such a filter is now only listed.
- A host that waited for a CPU, kernel and all, gave a link a warning for delay. Delay is no longer reported as far as a late tick of either agent accounts for it.
- Hosts of one rack that were held up together got one of its links named for delay. Their own links are now listed with it, as they are when most of a switch's uplinks are really slow.
- A port with a standing queue could page: for its worst second, or because its own queue hid its trains' waits. Uneven loss with a queue's delays now takes 33% over one second, or 28% over ten, to page by its rate alone.
- A link could be named for its neighbour's fault during a drain, and a host's link although tests had lost probes on an uplink. These are now shortlists.
- A test could name the link between two faint faults, mostly just after a failover. Beside another fault it can now take more rounds, or leave the link to the search.
- Faint faults on three or four links of one switch named the switch, and are now a shortlist. So is up to 1 in 60 faint faults of a whole switch.
- Dead links to a rack could have its switch named too. A switch that does discard some hosts' traffic beside a dead link now needs traces that avoid that link, or a check against rack-mates.
- A black hole for one pair of hosts whose paths had a dead link got no finding, or named a healthy switch. It now pages, mostly with a shortlist. An inquiry sends up to 192 more five-tuples for each such pair.
- With VRFs, an inquiry sent probes between them, and named healthy switches. A rebooting switch paged for its neighbours.
- A link or switch that came back dead from a drain had its siblings named, and paged many times. So could a switch that stayed dead. A drained link now counts as in use once its other direction is, or trains vanish at both of its ends while the other ways work; by mistake, that can last 20 s. Siblings that drop some five-tuples look the same, so until a trace shows the drained cable or switch in use, it is only listed with them. A switch that comes back dead and answers no traces, or a cable to it, can therefore get a shortlist.
- An upgraded agent was labelled `filtered` for a filter at several racks of older ones.
- A filter on the port for messages could page as a black hole on healthy links, where peers are seldom visited. In an outage, an upgraded agent now sends such a peer one more train.
- An agent whose host lost its only address exited, and was labelled `stopped`. It now waits, and reports `host_route`.
- A renamed host was `silent` under its old name. A copied data folder labelled its original, a restart during an outage gave two findings, a failover turned a stopped host `silent`, and a restore gave `clock_drift`.
- Loss on a cable that the topology lacks was put down to its healthy siblings. It is now `unlocated`, and pages. So can a fault beside that cable be, if few of its hits are traced.
- Lossy ports of several hosts of one leaf could get only a list of its healthy uplinks. In a rack of up to eight hosts, partial loss that traces spread over all of its uplinks now lists the hosts' ports too, even if the uplinks are at fault.
- Dead ports of three to eight hosts named their leaf. They are now listed, about 3 s later, and then named. So are the ports of a leaf that filters those hosts' traffic after the TTL check, which looks the same.
- A host that reported over 70 s late had its own link named for its rack's loss, or lowered that finding's rate. Such reports now join the finding of their time, and can lengthen its list but not narrow it. After a partition of over 2 h, each host's backlog paged again.
- A test cleared a faulty link that was busier than its neighbour, and retraces that agreed by chance, or under an uneven hash, named the link after one with brief blackouts. Both can now stay a list of two.
- A cable with too small an MTU got changing shortlists that each paged, in place of its two ports.
- While a rack was cut off, as when routing restarts on its leaf, another leaf could page as a black hole for it. In a fabric of two racks, a leaf that lacks the other's route may now be listed with that one's uplinks.
- A cable that died one way first paged twice. It is now a `warning`, or pages once if the second direction followed after about 2 s or more. A dead link that is drained within about 2 s pages up to 5 s after its last loss.

## Fixed: loss and flips that went unreported

- The fleet timeline fell behind after a restore on nodes whose clocks differ, if no agent gave its time, and after a pause of all collectors' virtual machines. Faults of that time got no finding.
- `rotate-key`, `pause`, a new address and a clean stop threw away the last 2 s of losses. A stop now takes up to 4.5 s if verdicts are open.
- Flips went uncounted past 4,096 kinds, from cut-off agents, and under GRO. A finding of garbled packets can now be 1.5 MB. Beyond 24,576 kinds, `flips` has the 4,096 commonest and the new `more_flips` counts the rest.
- The first version of a finding for a host's link that lost 90% could show under a third of that.
- Garbled packets held up an agent's reports while it merged and rewrote them, and a leader kept 70 s of their flips however many. While the collectors take its reports, a spool may now pass 2 MB for 10 s.
- Frames with a foreign VLAN tag, or that of another NIC, counted as delivered. A firewall on the message port, next-hop objects, a full routing table or a hung disk blinded an agent. Garbled packets filled its disk.
- A switch that filtered the port for messages hid a host's losses in silence. That host now gets a warning with the new cause `filtered`.
- A port that dropped all UDP towards a host got no finding while that host's agent often waited 50 ms for a CPU. It is now named. A host that such waits keep from judging its losses for 8 s is now labelled `paused`.
- Without a topology, total loss gave no finding.
- Bursts of silent loss on a congested port could stay `congestion`, and not page. About four that lose one share while the queue has room now do.
- Of two sibling links that lost most or all probes for about 3 s, one could get no finding. Dead ones that end during an inquiry can now be named a little later.
- These are now named: both ports of a cable that is lossy both ways, faint faults on all uplinks of one switch, heavy loss on a host's link in a small rack, and more often on two sibling links, a port that loses only IPv4 or IPv6, and loss at a switch soon after its reboot.
- After a day's backlog, leaders that changed every few seconds could leave a fault unweighed. A small fleet's new leader now spends more CPU in its first seconds. A link also stayed on a shortlist after a failover with 0.1 agents or just before it would have been named, and where a few hosts made most surveys.
- A port that goes from partial to total loss, or back, keeps one finding. A failover no longer loses a storm's hits, and a later fault no longer moves `first_loss`.
- On two tiers, a load or a failover made the next faint fault a shortlist. What faults have shown of traces is now handed on.

## Fixed: "clean" and "over"

- A finding closed, and lost its acknowledgement, while its link was not watched. It now stays open through pauses, partitions, outages and failovers. One behind a host that is gone for good ends when a load removes the host.
- `between` said `clean` over a drained or dead link, an outage of the collectors, a fault that was saved while their clocks were stepped, a topology load, an address that had since moved or a span that had not ended, and `harmed` for a lull. It now says `unknown` more often, with the new reasons `no_trace` and `no_leader`.
- `between` said `clean` over a dead cable where no switch answers traces, over brief drains, and over a dual-homed host's drained leg, whose finding now ends as `drained`. Where two switches of an ECMP group never answer, it now always says `unknown`.
- A dead cable's finding could close just after a `resume`. A total loss now closes only after 5 s of unbroken watching.
- A finding whose place a load leaves on no path closes.
- `verify` missed loss for one address family or one pair of hosts, and blamed an uplink for a dead server. `probe` exited 0 beside loss. An undrained link, or a dual-homed host's leg, was not always tested.
- Agents that fell silent passed for a drain, and links were then tested unasked.
- A switch that stopped answering traces passed for drained in `between`. That can still hold for the first 20 s.
- `verify FINDING` exited 0 without testing cables that a load had renamed or removed. It now says `untested` of the first of those.
- After a load that renamed switches or moved a host, `between` could say `clean` of the time of an earlier finding without a place.
- `probe` exited 0 when a host's shaper dropped probes, although the fabric's losses hid among those. It now exits 1 unless every probe that was sent arrived.
- `between` now misses fewer brief drains, and a `clean` answer says that it can. More spans are `unknown` around a change of routes.
- `between` said `clean` for the seconds before an agent ended, whose losses were never reported. Each restart now leaves its host's pairs `unknown` for about 4 s.
- `between` said `clean` for the first or last seconds of a faint fault, of one that comes in bursts, and of a black hole. More spans close to a finding are now `unknown`.
- `verify`, and the test after a drain, called a drained link `harmed` when a sibling dropped some five-tuples. A dead link beside a sibling with a finding can now be `untested` until a finding lists it.
- `probe` cut its probes to a host's MTU and exited 0. It now refuses a `--size`, or an `--mtu` above 1500, that either host cannot send.
- The page was green over a link that had failed its last test, showed healthy links as drained, and did not load while the collectors were down.

## Fixed: commands and files

- `silence --ended DEVICE`, and a misspelt `port`, silenced a whole switch. A bad setting made `between` exit 1. `reports --agent` takes an address.
- `findings --follow` missed the end of a finding that left its filter. A search missed "TOR AGG PORT". A page of reports could pass 4 MiB.
- Comments in a topology may hold quotes, and follow a row. A header or row that is commented out no longer counts, and ditto marks that would drop a row are refused. NetBox devices of one name in several sites become `NAME (SITE)`. A file that is cut short in mid-row is refused.
- `topology import` merged `web1` with `web1.staging`, in a topology or from lldpd, kept a management switch on Junos `em0` ports, and took some servers for patch panels. A malformed body could pause the whole fleet.
- `pause HOST` did not stop a running test. A rack's pause was lost when one load renamed its ToR and its hosts' NICs. Hosts that gained a domain were locked out if their certificates had another.
- A rack's pause went to another rack if one load renamed its ToR and moved its first host. A host that was resumed while its pause was planned for was paused again for a moment; that plan is now made anew, which a load waits for.
- A load that renamed an MLAG pair and its hosts' NICs lost its pause. One that changed a host's domain lost the acknowledgement of its finding, and one that changed letter case kept `verify` results from older findings. A `chmod` let an old edit of a `--topology` file undo a load.
- The file that a host took along to its full name is spared when the next holder of its short name is revoked. A renamed ToR keeps its pause when most of its hosts move away. An acknowledgement follows a new domain only on the same address, and not across a failover in those seconds. A running node reads its `--topology` file again after each change of it, to tell a `chmod` from an edit.
- A refused agent counted as started, and as `ready`. The deploy guide's firewall rule blocked `doctor`.
