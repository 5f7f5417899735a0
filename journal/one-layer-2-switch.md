# One rack on one layer-2 switch has no port named (open)

**Found** by an independent test that followed the manual. Six hosts on a switch without an address lost 0.3% on one port, and got only an `unlocated` finding.

**Cause.** Without a topology, collectors cable all hosts to one made-up switch. The locator knew that fleet by its shape, one switch without an address, and a real rack has the same shape.

**Tried and undone.** We also asked for the made-up switch's name, `fabric`, and believed any other file unless a router answered or the TTL showed several hops. The port was then named.
But independent tests found two new wrong answers. A cable that was dead one way paged a second time and mostly named the healthy switch, in 5 of 6 runs, probably because [its peers' ARP fails](a-dead-way-out-pages-its-leaf.md).
And a routed fleet that is listed under one switch got the kind `unknown`, which an edit to `TestWithOnlyAListOfHosts` had hidden. That test is restored. A false name is worse than none, so the fix waits for the first of those.

**Test.** `TestOneRackOnALayer2SwitchHasItsPortNamed` is expected to fail.
