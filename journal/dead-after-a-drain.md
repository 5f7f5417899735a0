# A link that returns dead from a drain gets its sibling named (open)

**Found** by an independent test on Linux routers. An uplink was drained without loss for 15 s or more, and came back dead one way. It gave 15 to 27 critical pages in 55 s, and healthy links were named, in 6 of 6 runs.
Without the drain it gave one page. Version 0.3.0 does the same.

**Cause, in part.** The drain sets the link's weight to 0, and only a trace that crosses it sets that back. None can. So the lost trains, whose traces end at the switch, are laid on the siblings.
The search and the inquiry then take them from each other, and each turn opens a finding and withdraws another.

**Two attempts failed.**

| the weight comes back when | result |
|---|---|
| An inquiry names the link | 22 and 16 pages. It mostly lists the link with those behind it, since none of them is crossed either |
| The link is any finding's likeliest site, while the loss goes on | 6, 23 and 6 pages, and a healthy sibling was still named in 2 of the 3. In simulation nothing changed: the search never proposes the link |

Both come too late, and neither was kept. The hits get their routes as they arrive, so the weight must be in doubt before that: whole trains that are lost at a switch should reopen its drained links, and be laid again.
That is untried, and must not undo a drain beside a real black hole.

**Test.** `TestALinkThatReturnsDeadFromADrainHasOneFinding` is expected to fail.
