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

So two cases are excused: the stated time lies between the first drop and the first drop that only this fault can explain;
or it is another fault's drop, on a path over this link, at most 0.5 s before the switch-on. `first_loss_error_ms` is
always the raw error, and `first_loss_excused` counts the excuses.

The same run had first losses 7 s and 16 s early, which looked like the locator's mistake. They were the lab's. With two
clusters, a spine's link up to a core and that core's link down carry the same paths, and the lab had picked both. To the
product that was one port failing twice, which rightly gives one finding. Picks now treat such twins as one port.

## Which fault a finding is about

With several faults on one link, matching by the time that a finding appears fails for a fault that flaps: the finding for
the first flap can appear during the second. Matching by the witnesses' times would turn a wrong clock into "not found", and
hide the cause. The scorer uses the span that the finding claims for its evidence, and only to choose between neighbours:
time is split halfway between one fault and the next.

## A starved lab

Labs that share cores spoil each other. With an 80-agent and a 72-agent lab on the same 8 cores, the forwarders dropped 1,973
packets of the first, and it named 188 of 300 faults with 304 false blames. The delay and the drops were real, so the
scorer does not excuse them: `lab_drops` fails the run and says why. Only a `paused` or `overload` label is excused, and only
where the lab itself was held up for 100 ms. Forwarders run at a higher priority than agents, where the user may set one.
