# When a trace shows a probe's path

## Problem
A switch that hashes the TTL sends a trace and its probes different ways. With three tiers the trace then joins switches that no cable joins, and gives itself away.
With two it names one spine at random, and nothing in it is wrong. No other packet helps: only a TTL of 2 makes the spine answer.

A follow-up repeats one five-tuple, so a few wrong traces were counted many times over. A few lost trains with wrong traces also made a leaf's host links look guilty.

## Options
Simulated: four leaves of three hosts, 2 or 3 spines, the TTL in the hash. Each fault is 0.03% for 2 s on a background of 0, 6e-6 or 3e-5, or total loss for 3 s.

| | faults | blamed a healthy place | no finding | named without the TTL in the hash, at 3e-5 |
|---|---|---|---|---|
| Trust every trace | 192 | 23 | 24 | 47 of 48 |
| Give a link its siblings as rivals, unless its five-tuples' traces agree | 192 | still did, host links too | as many | 27 of 48 |
| Explain the counts alone, unless they agree | 96 | 5, all total loss | 0 | 12 of 24 |
| **The same, and siblings are always rivals of what counts alone pick** | 96 | 0 | 0 | 12 of 24 |

Agreement is the odds that traces follow probes against their being random, with each five-tuple counted once. If they are random, odds of e^7 come up under once in 1,000.
Two faults that agree settle it for the fabric, as do long traces that fit, or replies from the ingress port. So the last column is only the price of a leader's first faults.
With 8 spines, or a background of 6e-6 or less, nearly all of those are named.

## Wrong guesses
- That rivals would do. The wrong traces had already chosen the explanation, and with 3 spines they hid 15 of 24 faults on a clean fabric.
- That agreement could be taken from the hits being weighed. Findings had taken theirs by their traces, so the rest agreed perfectly: 6 false blames in 12.
- That counts treat siblings alike. They picked one of a group for total losses.

## Not solved
If only the tier below the top hashes the TTL, long traces fit and are trusted. A healthy place was blamed for 23 of 96 simulated faults on that tier's uplinks, with the loss rates above.
On kernel routers, two faults of 0.1% for 10 s both got their group: it is brief, faint or total loss that misleads.
Such a fault looks the same as equal faults on every uplink, or every downlink, of one switch. Those are the likelier, and doubting them would cost their names.

## Unstable paths, or a rehash
Paths were called unstable when 40% of second traces differed from the first. One rehash parts nearly all pairs that straddle it, so on a small fabric traces were set aside just as a cable went down.

Now an agent repeats a trace at once when it has differed, and those repeats decide. That alone missed leaves that chose anew about every 100 to 500 ms: 1 repeat in 20 differed, and 60% of older pairs.
So older pairs count too, once five separate route changes would be needed to explain them, with no train lost whole in between. That fabric was noticed after 30 s, and spraying within 6 s.

## LAG members
RFC 5837 data was read only for its address, and members of a LAG have none. Now its name is kept too, as a 16-bit tag, since the path travels in a probe-sized answer and only the collector has the topology.
The hop after parallel cables is asked only once some switch has given a name, so other fabrics spend no replies on it.

## What doubting two tiers costs

On two tiers without ingress replies, traces count only once a fault's five-tuples agree. With two spines each gives about one bit, so a first brief fault often falls short.
The demo ran on such a fabric, and gave a shortlist in 16 of 28 runs. One passing run in CI had hidden that.

| option | result |
|---|---|
| Ask for less agreement | Not tried: it risks a false blame where the TTL is hashed |
| Ingress replies in the demo | 29 of 30 runs passed; the other had only 8 flips |
| That, and flips at 0.1% in place of 0.03% | 16 of 16. Chosen |

This mends the demo and not the product. Its former workload is `scenarios/fabrics/two-tiers-egress-replies.yaml`, a known failure.
