# A clean five-tuple cleared nothing

**Found by** CI, in `hard/floor-faults-in-series`.

**How it showed.** The right link was named. But all its harmed five-tuples shared one more link, and the only clean one that was listed did not cross that under the usual routes.

**Cause.** Where routes changed during a fault, clean five-tuples come from the first survey after it. A sibling cable was still flapping then, so that survey was of a detour.

**Fix.** In that case the latest survey's five-tuple is listed too. It is the likeliest to take the path that an engineer will see.

**Cost.** One more five-tuple in such a finding. If the cable flaps until the finding closes, both can be detours.

**Test.** `TestTheLatestCleanFiveTupleIsListedTooIfRoutesWereChanging`. The run that showed it passes with this change alone.
