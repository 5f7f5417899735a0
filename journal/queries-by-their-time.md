# Queries went by today's names and addresses

**Found** by independent tests. After readdressing, `findings --device` listed a finding for hosts that had not existed. `--search` missed harmed hosts' names and former names.

**Cause.** Nothing recorded who had an address when.

**Fix.** The record of loads does. A name leads to an id, and that to all its names and addresses with their times.

**Tests.** `TestQueriesFindAFindingByTheNamesAndAddressesOfAnyTime`.

**Cost.** A query for a renamed device walks the whole index; that was not measured. The record keeps the latest 100,000 labels.
