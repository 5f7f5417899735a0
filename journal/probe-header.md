# A header that survives the flips it reports

## Problem

Most probes are 64 bytes, so most flips land in the probe's own header. Such a flip must be located like any other, and must never forge a count.

## Choice

The header is sent twice, the second time complemented, with a 48-bit keyed check. Where the copies differ in up to 8 bits, the receiver tries each choice between them
until the check holds. Where they agree, it tries each single bit, of the header and then of the two addresses. The addresses are covered by the check but not carried,
which saves 8 to 32 bytes in each copy.

The check is per window, not per probe: one SipHash for a train of 64 keeps building it at 0.2 µs. The index is outside the check, so it is sent six times and read by majority.
Someone on the path could rewrite an index to fill a gap, but could as well forward the probe.

## What the tests changed

- I first tried the "same bit in both copies" search only when the copies agreed exactly. Round 517 of the seeded test drew such a pair together with two other flips, and the probe
  read as lost. The search now runs for up to two other differences. Beyond that it would let a forged datagram cost 60,000 hashes.
- Complementing every second probe exercises stuck bits, but two header bits that are both always zero stay equal for ever, so a fault that flips a pair which cancels in the
  checksum would never touch them. The header is XORed with a pad drawn from the check.

## Fields that the network may change

| field | risk | rule |
|---|---|---|
| IPv4 id | Only predictable because Linux gives id 0 to an unconnected send with DF, and segments count up | A sender that breaks the rule is left alone from then on |
| DSCP | Re-marking is normal | A one-bit change is a flip only while most arrivals of that class are unchanged |
| TTL | A detour of 1, 2 or 4 hops changes it as a flip would | Small changes count only against other probes of the same train |

Each rule gives up some flips rather than invent one. docs/limits.md lists them.
