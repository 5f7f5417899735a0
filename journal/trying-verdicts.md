# Trying a verdict before it is published

## The problem

The [likelihood](locator-model.md) blamed a healthy place in 47 of 1,008 random runs. Printing every weighing of 20 such runs showed that the wrong verdict was seldom the lasting one.
It came at one weighing and was gone at the next, but by then the name had been published, and a name makes its site cheaper. Most were total losses, which some hosts report seconds before others.
The rest were explanations that no hardware could give: a link that lost twice what it carried, a cable that lost a twentieth of its trains, one port that took single probes and whole trains and nothing between.

All figures are from replays of the same recordings. Half of them had been kept because they failed, so the rates are far above those of fresh runs.

## Options

326 recordings, 1,491 faults due. The last column counts faults on a wider shortlist, `unlocated` or unreported.

| design | runs with a false blame | not placed |
|---|---|---|
| As it was | 24 | 98 |
| A margin of 5 for faint faults, and no discount for a finding of the other sort | 24 | 78 |
| Also: a heavier fault's trains leave every faint fault's exposure, and any switch pays for traces that pass it (948853f) | 42 | 91 |
| Those trains count only when rivals are compared, and a finding says what its verdicts of the last 1.5 s agree on (9689345) | 12 | 118 |
| The same wait, kept by site and not by finding; past rivals count too | 15 | 90 |
| **Only displaced sites count, and a fault's classes of loss must adjoin** | **9** | **88** |

The last row also has a stricter rule for paging a trickle, and others' changes to traces and takeovers.

**Agreement by finding** was the better filter, and the worse design. Hits move between findings as verdicts change, so the union mixed different faults: two dead siblings stayed one list for good, and a dead uplink went into a flapping cable's list.
Kept by site, the wait knows nothing of findings. A verdict on total loss, or one that shares trains with a heavy fault, waits 1.2 s. Any site that it displaced in that time, or in the last four weighings, is its rival.
A floor fault on its own does not wait. Dead links cost 1.2 s more.

**Retesting suspects from the collector** was the plan, and was not built. A round trip through heartbeats takes about as long as a floor fault has left, and a five-tuple that a black hole takes cannot be traced past the hole, however often it is sent.
Tracing old hits again would help faint faults beside a storm, whose traces find the switches' replies used up. It is the next thing to try.

## What the runs then showed

Each of these was found by asking why one true site had lost, and each is about the model and not about that run.

| the model believed | it now knows |
|---|---|
| A link may harm twice what it carries for free | That needs a route change, which costs 6 |
| A cable can lose some trains | That is two faults |
| Traces that pass a dead switch mean nothing | They refute it, as they do a link |
| Each trace that dies early is new evidence for an early site | Switches limit their replies, so all of them together are worth 4 |
| A trace after a total loss strays 3 times in 1,000 | 1 in 20, as routes move then |
| A hit that its receiver's tallies leave out is no evidence | Both hosts vouched for it. One run lost a whole 5% fault that way |
| A host's link explains hits that all came through one spine | That is a misfit |
| A cable's finding may take any later hole on its paths | Only while its own verdict stands. Five runs paged for the cable and missed the hole |
| Total loss under 5.5 s was routed around | Not if traces cross the cable at once afterwards |

## Wrong guesses

- **That masked trains belong in the exposure.** It is the right likelihood, but sampled counts are lumpy. A site whose exposure seemed nearly gone then explained any faint hit at a wonderful rate.
- **That two like faults on one switch should need more evidence than the switch.** A discount of 0.45 a hit cured one run, and named 1 of the 10 faults of `ten-at-once`.
- **That a link is in use only if a trace crossed it in the second half of the fault.** It is the cure for a drain that begins with the fault. At a survey a second it put 50 more faults on shortlists.
- **That a margin of 5 is safe for any faint fault.** Seven hits once all came by one spine, and a fault is weighed again at every hit. It now takes 12.
- **That a trial keeps a finding from being published late.** It added its wait to that of a shortlist, and the 2% black hole came after its test had ended.

## What is still wrong

Link weights have no history. After a drain or a dead cable, every count beside it is off by up to a factor of two until surveys notice, and then the counts from before are.
Most false blames that remain are a second heavy fault in those seconds, in groups of two. The cure is weights by time, for routes and exposure alike.
