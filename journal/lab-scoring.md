# The scorer's rules

The scorer is the judge of every other figure, so each rule leans towards failing. `docs/lab.md` states the rules. This is why.

## What it listens to

- **Every version of every finding.** The final list hides a link that was named and then withdrawn, and an engineer may have
  drained it by then. The lab holds a long poll open on every collector, and times a finding by when one first shows it.
- **The agents' logs, for acknowledgements.** A collector that loses a report can as well forget that it acknowledged it. If
  reports are saved and no log shows an acknowledgement, the run fails, so that a changed log line cannot turn the check off.
- **The lab's own routes and shortlists.** Which links cannot be told apart is worked out from the true topology: give each hop
  a random weight, and sum the products over all paths through a link. Equal sums mean equal sets of paths. Asking the
  product's topology code would have let one bug excuse itself.
- **Each witness's own clock.** The true time is turned into what that clock read, not the other way round, which has two
  answers after a jump back.

## A shortlist can be a false blame

Counting only findings with a `link` would let the product list whole switches for free. So a loss, corruption or delay
finding whose suspects all are healthy counts each of them. The first run of `main-job` had no wrong `link`, and 102 false
blames by this rule: two delay findings that listed every port of a ToR.

## The first loss: the one rule that was loosened

At first, `first_loss` had to be within 50 ms of the fault's first dropped probe, unless that probe's sender or receiver was
in trouble. With faults running side by side, that failed runs by 60 to 370 ms: 4 of 64 faults in `main-job`, and 2 of 10 in
`ten-at-once`. A probe lost on a path through two faulty links can have died on either. No end host can know which.

The first excuse was any time between the first drop and the first drop that only this fault could explain, or another fault's drop on a path over this link, at most 0.5 s before
the switch-on. It was too kind in one way, since a time with no drop near it passed. It was unfair in another, and `main-job` still failed 4 runs of 16. It counted a second fault only while that fault was on,
which the lab knows and no host does. At the floor a port loses a probe every 93 ms, so a drop 93 ms before a second fault's switch-on is that fault's with odds of 1 to e. At 0.5 s the odds are 1 to 200.

Now the stated time must be within 50 ms of a real drop on a path over the link, and one of these:

- The fault's own drop, if each earlier one involved a host in trouble, or crossed a second fault within 0.5 s of that fault's time. Duplication counts as one: in `late-and-twice` a tenth of the logged drops are of a probe whose other copy arrives.
- Another fault's drop, up to the first plain one. Going back from the switch-on, such drops count while they are under 0.5 s apart, for 1 s at most.

A fault with no neighbour is held to its very first drop, as before. `first_loss_error_ms` is always the raw error, and `first_loss_excused` counts the excuses.

The same run had first losses 7 s and 16 s early, which looked like the locator's mistake. They were the lab's. With two
clusters, a spine's link up to a core and that core's link down carry the same paths, and the lab had picked both. To the
product that was one port failing twice, which rightly gives one finding. Picks now treat such twins as one port.

## Which fault a finding is about

With several faults on one link, matching by the time that a finding appears fails for a fault that flaps: the finding for
the first flap can appear during the second. Matching by the witnesses' times would turn a wrong clock into "not found", and
hide the cause. The scorer uses the span that the finding claims for its evidence. Between neighbours,
time is split halfway between one fault and the next.

## Blames have an end

A blame used to be justified by any earlier fault on the link, so in a run with many faults most links could be named for free. Now the finding's own
`started` to `last_seen` must come within 0.5 s of the fault. A cable that is routed around harms nothing after its routes have moved, so its time ends there.

Background loss reopened the hole, since every port then really loses. If any `warning` passed there, so would the wrong cable for a cable that went down,
which is a warning too. So a faint port justifies only a finding that claims a faint rate (`loss_rate_low` under 0.01%). A `critical` finding on such a port is a false
blame and not a wrong grade: it is most likely a neighbour's floor fault, and somebody will drain the port.

Whether a cable was routed around is read from the truth log: its drops stopped when routes converged. The topology alone would not say, because the other uplink may be drained.
A cable that is dead for 2 s is still due, as any loss is, so it gets exactly one warning. No locator can know at 2 s that routes will move at 3 s, but it has 15 s and can raise a severity later. Past 5 s, a page is fair.

Totals count a cable, a switch or a black hole once, by its worst link. Counting links would have let one dead spine with twelve links hide a missed floor fault.

## What the random draw leaves out

0.03% behind a switch that drops 5% is 20 more losses among 3,600, whose own noise is 60. On a drained link it is no loss at all. The scorer could excuse such a fault by the probes that
really crossed, but then a product that sent too few would excuse itself. So the scorer stays blind, and the draw samples 4,000 routes and rejects a fault if over 70% of its own cross heavier harm or end at a host in trouble.
Floor faults may overlap each other freely, except on links that cannot be told apart.

It was meant to compare rates, and did not: 60% on a port beside a switch that loses 0.2% was rejected too, and 39 of 297 heavier faults were drawn again.
Now one fault hides another only if its mean loss is above the other's worst, or total. Drawing that case showed a hole in the scorer: a finding for a switch placed every
fault on any of its ports. It now places only those that are alike.

## A wrong place, and a wrong kind

An audit found four ways in which a finding could point at healthy links and pass: the suspects of an `unknown` finding, one healthy link as the name of its switch's
black hole, a warning on any link under background loss, and a dead cable's whole ECMP group counted as placed. All four are closed.
The old count of false blames also mixed two things that cost differently: 7 of 31 were the right link under the wrong kind. They are counted apart now, and only a wrong place is grave.

A black hole is in no link, and a finding cannot put a switch among its suspects. So a list stands for the switch if it has a link by which the lost probes enter or leave it. That is no wrong place, and no placing either, unless the list has only that switch's links.

## Twins of the time

A drain can leave two links with the same traffic. The scorer took its twins from the topology, so it demanded a name there, and a locator could pass only by guessing.
The sums of path weights are now taken over the routes and the live hosts of each moment of the fault, and two links are twins only if they were so throughout.
The other choice was the moments at which the fault hit a probe. It is kinder when routes return 100 ms before a fault ends, but a link that carries traffic unharmed is evidence too, so it lost.
The sums are worked out only for a list that the topology alone does not explain, once for each state.

## Chance

At the floor a fault hits 18 probes on average, and 5 or fewer once in 3,000 times. My first rule compared the hits with the port's mean rate over the run.
The scorer's own tests showed what is wrong with that: a fault with one hit where 60 were due passed as bad luck, and that is a starved port. A product's tests of a suspect raise the mean, too.
So the fabric counts the probes that meet each drop, and the rule needs 15 expected hits among those. It excuses a single run, and no share.

## A starved lab

Labs that share cores spoil each other. With an 80-agent and a 72-agent lab on the same 8 cores, the forwarders dropped 1,973
packets of the first, and it named 188 of 300 faults with 304 false blames. The delay and the drops were real, so the
scorer does not excuse them: `lab_drops` fails the run and says why. Only a `paused` or `overload` label is excused, and only
where the lab itself was held up for 100 ms. Forwarders run at a higher priority than agents, where the user may set one.
