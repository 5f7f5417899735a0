# The drain hook moved traffic onto worse links

**Problem.** A leaf had four uplinks. Two lost 0.3% and were acknowledged. When a third lost 0.05%, the hook drained it, since three of four
would remain. That left one healthy uplink, and raised the rack's mean loss from 0.16% to 0.2%. The hook asked only whether a sibling carried traffic.

**Rule.** A cable that any open finding names or lists is not counted on. The hook reads all pages of the open findings before each run.

| Rejected on paper | Why |
|---|---|
| Count a sibling that loses less than the link to be drained | An early rate can be several times off, and that sibling will need a drain of its own |
| Leave out only siblings with critical findings | A congested sibling is a warning, and is the worst place for more traffic |
| Leave out only named siblings | One link of a shortlist is faulty, and nothing says which |

**Cost.** Beside a faint warning in a group of four, the hook no longer drains a much worse link. It prints why, and the page still reaches a person.

**Measured.** On FRR routers, the case above drained nothing in three runs of three. `TestDrainHookCountsOnNoLinkThatAFindingSuspects` fails with the old hook.
The older tests leave findings open on siblings. With those listed, the new rule refused their drains before the rules under test could, so their collector lists none.
