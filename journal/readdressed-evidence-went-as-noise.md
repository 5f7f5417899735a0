# After a readdressing, a finding's reports went as noise

**Found** by an independent record of clients' requests. A host's old address went to a host in another pod. Once room was short, 38 of its finding's 200 reports were left.

**Cause.** Retention asks whether a report may have crossed a finding's place, and looked its addresses up in today's topology. The earlier search for such lookups had covered only names here.

**Fix.** Hosts' and hops' addresses are looked up as of the harm.

**Cost.** A topology also indexes its switches' former addresses.

**Test.** `TestAHarmsAddressesAreThoseOfItsTime`, which has the opposite case too.
