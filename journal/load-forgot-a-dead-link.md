# A load elsewhere took a dead link for drained

**Found** by an independent test of the operator's tools. While an uplink was dead one way and rightly named, a load that added or removed a host in another rack closed its finding as `drained`, in 8 of 9 runs. New findings paged, and twice the healthy sibling was named. Version 0.3.0 does the same.

**Cause.** A load starts a new locator. If the links' numbers had changed, it inherited neither the surveys nor the links' weights, nor the hold that keeps a dead link from passing for an unused one. A restart, which keeps the numbers, passed.

**Fix.** Weights and holds are saved with their links' names, and surveys are laid on the new topology, where those over changed cables are ignored already. Only the baselines of background loss still start afresh.

**A failed test.** The simulation did not show the bug on two small fabrics, with tests or without; the real case ran under `--max-mbit 10`. That case passed 3 of 3 after the fix. `TestALoadElsewhereKeepsWhatIsKnownOfRoutes` shows the cause instead, with a drained link.

**Cost.** About 60 bytes more for each link that does not carry its even part, in each save.
