# A load forgot a cut-off host, or the pause of a spare

**Found** by an independent test of the operator's tools, in two ways.
- A host that was cut off from the collectors got a domain. It became `never-seen`: `rotate-key` dropped the old key without it, and `pause` called it not running while it sent 3,500 probes a second.
- A paused spare took the name of a dead host that the same load dropped, and probed again.

**Cause.** [A renaming](renamed-hosts.md) moved pauses and revocations, but not what the plan and the leader know of the agent. And a name that had existed was never a new name.

**Fix.** The presence and the last heartbeat move too, also when only the letter case changes. A host that takes an existing name counts as renamed if it keeps both its address and its switch port.
The address alone would not do: a host that is only given a dropped host's address would inherit its revocation, and lose its own certificate.

**Tests.** `TestARenamedHostThatIsCutOffIsStillWaitedFor`, `TestASpareThatTakesAnotherHostsNameKeepsItsPauseAndRevocation`.

**Cost.** A new machine that replaces a dead one at its address is `silent` until its agent starts, and `rotate-key` waits for it.
