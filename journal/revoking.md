# Revoking a host without trusting a clock

## Problem
`revoke HOST` compared a certificate's start, by the issuer's clock, with the moment of the revocation, by the leader's. With the leader an hour slow it exited 0 and revoked nothing.
With it an hour fast, new files were dead for that hour, and so were the backdated ones of an outside authority. A rotation of the authority gave every file a new start, and so undid it.

## Options
| | |
|---|---|
| A generation number in each file | No clock, but the collectors cannot know of a file that was never used, and outside authorities have none |
| Only the certificates that the host has shown | Exact for those. Misses a file that was handed out but not yet used |
| The later of the operator's clock and the leader's | Never revokes too little, but a fast lone leader still kills new files |
| **What was shown, and for the rest the issuer's clock** | Built |

Leaders save the latest start that each host has shown, which is one small write for each renewal. A revocation covers at least that, and never less than an earlier one.
For unused files, `revoke` sends its own clock, which is usually the one that ran `issue`. The [group's](group-clock.md) counts if it is later and several nodes agree on it.
`issue` starts a file after the one that it replaces, so a clock that was put back cannot make a dead file.

An outside authority's certificate that starts five minutes ago and was never shown may be an old one or a backdated new one. Nothing in it tells which.
Refusing it keeps a repaired host out with no cure but waiting, so it is admitted, up to an hour; `--file` is exact.

## Rotation
`init --rotate` works offline and cannot ask what is revoked. So a rewritten file keeps its start, and names the fingerprint of the file that `issue` wrote.

## Dates in a chain
Go checks a whole chain at one moment. Checking at the leaf's start, to leave clocks out, refused renewed intermediates and admitted expired ones.
Now the chain is found with the dates taken off, once, and each request compares the group's clock with the span in which all its certificates are valid.
Refusing in the handshake told neither side why, so an authentic certificate that is out of date gets as far as a 401, which the leader lists.
