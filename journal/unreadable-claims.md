# An unreadable claim passed for none

**Found** by an independent test of the collectors. A node that was reopening its files saved anybody's reports for any host.

**Cause.** A failed read gave nil, which means that nobody holds the host. The leader had the same mistake for claims, shown certificates and runs' owners, and kept the result.

**Fix.** All such reads go through a `noteReader`, which remembers an error. The request then gets 503.

**Tests.** `TestANodeThatCannotReadAClaimTakesNoReport`.

**Cost.** A few allocations for each request.
