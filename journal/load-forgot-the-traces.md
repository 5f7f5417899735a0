# After a load, a faint fault was only listed with its sibling

Found by an independent test of locating, on real agents.

## How it showed
A `topology load` just after a fault of 0.03% for 2 s, with two agents cut off, left the link listed with its sibling, for 3 of 6 faults.

## Cause
On two tiers, only faults show that [traces follow probes](trusting-traces.md). With two spines and some witnesses missing, one faint fault has too few hits for that, so it relies on earlier ones.
What those had shown was not handed on, and each load starts a new locator.

## Fix
The odds of the 64 most telling sites are saved with what a leader has learnt. They go by names, so they outlast a load, and a fault that is weighed again counts once.

## Wrong guess
That the veto lacked the surveys, which a load throws away. Handing those on changed none of 144 simulated runs on three tiers, and was taken back. The debug log of a real run showed the sibling among the search's own rivals.

## Test
`TestALoadForgetsNothingOfWhetherTracesFollowProbes`.

On Linux routers, six such faults in a row gave one list before the fix. After it they gave none in one run, and three in another that shared its two cores with a second fleet. Those were its first three faults, which the fix cannot help, and why they showed so little is not known.

## Cost
A fleet's first faint faults can still get the ECMP group. A change of leader no longer makes the collectors doubt traces again, so they go on believing them if the TTL is later put into the hash of a two-tier fabric.
