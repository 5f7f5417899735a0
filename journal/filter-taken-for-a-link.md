# A switch's filter was taken for its link

**Found by** CI: about one run in ten of `TestBlackHoles` named `agg23 -> leaf21`, where `agg23` dropped a rack's traffic after the TTL check. Of 27 such filters on a busy machine, one named the link.

**Cause.** No probe tells that filter from the switch's one link to the rack. Only the switch's own answers to traces do, since they still cross the link, and it gives each host one a second.
An inquiry counted only the answers to its own volleys, and only those since the outage's oldest lost five-tuple. In the run that failed, it had listed the switch for three volleys.
Then it dropped nearly all of its five-tuples in one volley, as it does when hosts do not vouch for their counts, and began again. It got no further answer in three volleys, and named the link.
The next inquiry did get one, but a list never replaced a name.

**Fix.** One answer over the link is enough, whether a volley or a survey got it. It counts for every outage of that link until the loss has stopped for 5 s, and it takes back a name that was published. The code is `hole/filter.go`.

**Tests.** `TestOneAnswerOverALinkCountsWhileTheLossGoesOn`, `TestASurveysAnswerOverALinkCountsToo` and `TestOnlyAnAnswerOverALinkTakesItsNameAway`. The same 27 filters then named no link, which by itself is weak evidence.

**Cost.** A link that dies within 5 s of the end of such a filter is only listed.

**Wrong guess.** The virtual lab, changed to let answers through, listed the switch in all of 24 timings. Its hosts always vouch.

**What is left.** If the switch answers none of the rack's traces, the link is still named. And an inquiry that drops its five-tuples takes the outage for over: one of the first 27 filters got a second finding, with the same list, probably so.
