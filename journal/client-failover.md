# Leaving a lost leader without leaving a slow one

**Problem.** A leader that is killed resets its connections. One that is stopped or cut off says nothing, and to a client that
looks the same as a slow fsync. The aim is under 1 s without acknowledgements, of which the election takes 350 to 700 ms.

**Options.**
1. The usual one: ask one node, give it up after a timeout, go to the next or to the one it names.
2. Doubt early, give up late. After about 350 ms of silence the request stays open, and the other nodes are asked as well. While
   the leader is only slow they decline. Once it is replaced one of them accepts. Uploads and heartbeats are safe to repeat.

Three real collectors on loopback, 200 clients that upload ten times a second, 4 cores for all, 8 failovers each
(`go test ./internal/client -run '^$' -bench Failover -benchtime 8x`). The time is each client's longest wait for an
acknowledgement. The last column is one client against a stand-in leader that takes 1.2 s for every upload.

| | SIGKILL: median, worst | SIGSTOP: median, worst | requests wasted per client: kill, stop | acknowledged in 6 s by a slow leader |
|---|---|---|---|---|
| timeout 1 s | 628, 847 ms | 1,176, 1,344 ms | 8.4, 1.2 | 0 |
| timeout 350 ms | 514, 794 ms | 518, 983 ms | 7.9, 2.2 | 0 |
| doubt at 350 ms | 480, 853 ms | 494, 667 ms | 7.8, 2.4 | 5 |

Eight elections are few, and their length is random, so the last two rows are alike in speed. What separates them is the last
column: any timeout short enough for the aim turns a slow disk into an outage, in which the leader does all the work and
nobody hears of it. The timeout client is in commit f186f45.

**Keeping a fleet polite.** These follow from arithmetic, and were not measured at 40,000 agents.
- Only an agent with a report is in a hurry. Heartbeats doubt after 800 ms and retry a failure after 250 ms, not 60.
- The pause between attempts is an eighth of the outage so far, up to 2 s, with jitter, and it carries over from call to call.
- A handshake gets 10 s and goes on after its request has been answered elsewhere. Abandoning handshakes is how a herd keeps itself going.
- A node never has two attempts of one call open.

**What changed on the way.** At first each attempt read its own reply, and a shared timestamp told the search that some reply was
flowing. That buffered whole backups in memory. Now the caller reads the first reply that begins, so nothing is doubted meanwhile, and the
only limit is 5 s without a byte.

At first a referral was followed at once only if that node had not failed during the call, to avoid spinning on a dead leader. After a long partition
every node has failed, and the uplink added its own back-off on top. In the lab, four agents' backlogs arrived over about 6 s after a cut healed. With
referrals followed once a second at most, and one back-off instead of two, they arrived within 0.9 s of each other (one run each).

The first version also asked the followers every 60 ms once it doubted. A load run of 4,000 agents showed the flaw: a leader that was only slow brought
the whole fleet down on its followers, which slowed it further. Followers now hold a request while their leader is in doubt, so a referral means that the
leader lives, and the client waits another 350 ms after one. The same benchmark then gave 509 and 783 ms for SIGKILL, 412 and 593 ms for SIGSTOP,
and 3.1 and 1.4 wasted requests.

**Left as it is.** A write by an operator goes to a second node only if the first declined it or never got it. If the first
hangs after taking it, the command waits, and then says that the outcome is unknown.
