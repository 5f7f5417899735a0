# One rack on one layer-2 switch had no port named

**Found** by an independent test that followed the manual. Six hosts on a switch without an address lost 0.3% on one port, and got only an `unlocated` finding.

**Cause.** Without a topology, collectors cable all hosts to one made-up switch. The locator knew that fleet by its shape, one switch without an address, and a real rack has the same shape.

**Fix.** The switch must also have the made-up one's name, `fabric`. Any other file is believed until a router answers, or the TTL shows several hops. Hits then get no routes, just as without a topology.
Such a switch is never named itself. Its links are listed.

**The first attempt was undone.** Independent tests found two new wrong answers in it. A cable that was dead one way paged a second time and named the healthy switch, in 5 of 6 runs, because [its peers' ARP failed](a-dead-way-out-pages-its-leaf.md).
And a routed fleet that is listed under one switch got the kind `unknown`, which an edit to `TestWithOnlyAListOfHosts` had hidden. That test is restored, and passes unchanged.

**A wrong guess.** We took the agents' fix for failed ARP to be enough. It cured a dead way out, but a dead way in still named the switch. With the rule above, one run of each direction and one of both paged once, with the faulty link in every version.

**Cost and limits.** A real fault of the whole switch gives a list. A lone switch without an address that is called `fabric` still has no port named.

**Tests.** `TestOneRackOnALayer2SwitchHasItsPortNamed` and `TestALoneSwitchIsNamedOnlyIfItCanAnswer`. `TestARoutedFleetThatIsListedUnderOneSwitchHasNoPortNamed` is the opposite case.
