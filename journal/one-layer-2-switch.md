# One rack on one layer-2 switch had no port named

**Found** by an independent test that followed the manual. Six hosts on a switch without an address lost 0.3% on one port, and got only an `unlocated` finding.

**Cause.** Without a topology, collectors cable all hosts to one made-up switch. The locator knew that fleet by its shape, one switch without an address, and a real rack has the same shape.

**Fix.** The switch must also have the made-up one's name, `fabric`. Under any other name the file is believed, unless a router answers a trace, or the probes' TTL shows several. It is then only a list of hosts, and the finding stays `unlocated`.

**Test.** `TestOneRackOnALayer2SwitchHasItsPortNamed`, and the opposite case, `TestARoutedFleetThatIsListedUnderOneSwitchHasNoPortNamed`.

**Cost and limits.** A real lone switch without an address that is called `fabric` still has no port named.
