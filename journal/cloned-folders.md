# A copied data folder labelled its original

**Found by** an independent test of the agent. A host that was made from another's image gave that one a `restarted` finding.

**Cause.** The restart was reported at once, under the name in the cached orders.

**Fix.** It is reported once the agent has opened its sockets, and so has the addresses in its orders.

**Test.** `TestACopiedFolderReportsNoRestartOfItsOriginal`.

**Cost.** A run that never gets to probe reports no restart. The collectors still see its new run.
