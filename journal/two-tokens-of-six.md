# The proof of an address took one token, or was never given

**Found** by an independent test of the collectors and of the operator's tools. Just after an election a host could be the only challenger, and took a stopped host with its own token. A replaced host stayed out while the next host had a dead cable, and after a restore.

**Cause.** The proof needed all tokens of up to two challengers. After a restore, the new agent's own probes made the old one seem alive, so no proof was asked for.

**Fix.** Six hosts send tokens and any two count. One counts only if the topology has no second peer. A proof counts once the holder is silent, whoever probes.

**Tests.** `TestAProofTakesTheTokensOfAnyTwoChallengers`, `TestAClaimantsOwnProbesDoNotKeepItOut`.

**Cost.** Any two of six neighbours can collude, where it took the next two. With one running peer of several, no proof is possible. Five dead cables among the six still block it.

**Wrong guess.** The six were at first the next in the file. An independent test cut off the next rack, which held five of them. They now come from both sides of the host.
