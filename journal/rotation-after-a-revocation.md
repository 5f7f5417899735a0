# `rotate-key --force` put in use a key that the revoked host had

**Found** by an independent test of the operator's tools. An earlier rotation was waiting for a dead host, and had handed its new key to all others, one of which was then revoked.

**Cause.** A second `rotate-key` only joined the rotation under way.

**Fix.** Each ends in a key made after it was asked for. While nobody signs with the pending key, that is replaced. Afterwards another rotation is queued: dropping a key that some still sign with would look like loss.
This holds without `--force` too, since the command says "the new key" either way.

**Test.** `TestARotationEndsInAKeyFromAfterItWasAskedFor`.

**Cost.** Running the command again to follow a rotation prolongs it by some seconds. `GET /v1/key` only looks.
