# The drain hook counted on a dead downlink, and on a parallel cable that was down

**Found** by an independent test on Linux routers. One of a leaf's four cables was dead from the spine to the leaf, or was one of two parallel cables and down. Another lost 0.3%, and the hook drained it, which left two. Each did so in 2 of 2 runs.

**Cause.** `crossed_ago` went by the traces that show a link to be in routes. Those include the links beyond the last answer, and every member of a bundle.

**Fix.** A trace counts only for a link that it singles out. While a finding of total loss names or lists the link, and for 10 s more, it takes an answer from beyond it.

**Failed attempt.** Asking for such an answer always left a healthy downlink without one for up to 15 s on 8 hosts, since few traces ask the last hop. The hook would seldom have drained anything.

**Test.** `TestOnlyATraceThatShowsALinkToCarryTrafficVouchesForIt`.

**Cost.** Parallel cables that replies do not tell apart never count, so the hook refuses after a minute where a switch relies on them. A dead downlink still counts for the seconds until its finding.
