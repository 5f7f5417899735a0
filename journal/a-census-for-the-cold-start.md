# A census for the cold start

## The problem

No fault can be settled until it has a name. In a simulation of 4,000 hosts with 200 standing faults, the search and the
tests took 280 s of a shared core over the first 12 s. The planner also learnt its background from those seconds.

## What was built

When at least 8 links stand out, with 500 losses a second between them, the search and the tests wait, and agents are
told those links at once. After 7.5 s the final losses are counted by link. That takes one pass, and no baseline.

1. Links are set apart greedily, the worst first, and each takes its hits from the other links of their paths.
2. A link is judged only on the hits that crossed no other such link. A greedy choice alone picks the one host whose
   traces are all answered, since it has three times the traced hits of any faulty link.
3. It is compared with the median of its tier, scaled up as if it alone had every trace, and with the other ports of both
   its switches. A prototype used a baseline that was not yet learnt, and paged 822 links at a background of 1e-4.
4. Untraced hits are then shared out among those links, so that the first rate is whole.

The same 12 s then took 25 s of that core. The first census named all 120 faults of 0.3% on 300 hosts, and 111 on 4,000
hosts, where 102 must page. At a background of 1e-4 on 1,000 hosts it named 14, and no healthy link.

## Options

- Opening an account for each suspect at once, and naming it from the hits that it holds. The search would never wait,
  but an early greedy choice on a dozen hits would be final. A census has no state, so each one starts afresh.
- A census in every second, for good. Beside a ledger, tests name a new fault long before a census could, so that would
  add only risk. It runs for 40 s after a flood.

## Wrong guesses

- That the wait could end when the flood seems over. Agents stop warning of the suspects, so it seems over after 4 s.
  The search then got 6 s of every fault, took 30 s over one weighing, and the planner went to the rates for 3e-4.
- That a look once a second was enough. A look at 0.25 s has too few hits, and by the next one tests had used 8 s of CPU.
- That a factor of 8 was needed until loads are known. It left a dozen heavy faults to the search.
- That later censuses could go by the pool alone. Where traces are scarce the first one misses some faults, and the
  ledger then takes their untraced hits: a link that lost 0.3% became a warning at 0.006%. A census now counts the
  ledger's hits too. A warning whose trains each lose far more than its rate allows is also settled on trial, so that it
  can draw its share.
