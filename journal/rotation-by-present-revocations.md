# A key rotation goes by the revocations in force

## Problem
A rotation saved the list of revoked hosts when it began. The list lacked hosts whose file was revoked, so the rotation waited for them while their key stayed good. It also kept a host whose revocation had been lifted, so the rotation could end without that host.

## Choice
The list is gone. The leader asks, for each silent host that it would wait for, whether that host is shut out now. It saves the fingerprint of the file that each host last used for this.
A first version also saved a mark for the shared file. That costs a write for each such host, which an existing test forbids, so a host that has shown no file of its own now counts as a user of the shared one.

All four cases of `TestARotationSkipsAHostForJustAsLongAsItIsShutOut` failed before the change.

## Tried for `shared-credentials`, and not taken
Demanding proof of every first agent refuses a new host whose port is dead, and hides its fault. We tried admitting the first agent at once, and letting it yield to a later one that proves the address.
That fails `TestAClaimantsOwnProbesDoNotKeepItOut`, by which proof counts only once the holder is silent. The test has a point: two neighbours that pooled their tokens could take a running host.
