# With VRFs, a dead host link paged three healthy switches

**Found by** an independent test of the core.

## How it showed
Two VRFs, stated in the topology, and leaves that discard traffic between them. One host's link died. All three leaves were named for discarding traffic, and the link was not. With two address families, the virtual lab panicked on a five-tuple from an IPv4 to an IPv6 address.

## Cause
An inquiry draws five-tuples that share one end with a lost one, and took the other end from the whole fleet. The planner, `verify` and `between` each kept to one network; this fourth source of five-tuples did not.

## Fix
Every row of an inquiry is made in one function, which now refuses two networks.

## Test
`TestAnInquiryKeepsToOneNetwork`. The rig of all the inquiry's tests now fails on such a five-tuple.

## Cost
None measured. Draws that are refused are not repeated, so a volley in a fleet of many VRFs is a little smaller.

## Attempts and wrong guesses
Refusing them where any five-tuple is laid on the topology is the wider rule. It would also turn the reports of agents that still follow an older plan into an `unlocated` page.
