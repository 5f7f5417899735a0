# Renaming a host lost its reports, its pause and its revocation

**Found** by independent tests of the operator's tools. A renamed host with a new certificate held a report that was refused for ever. Adding a domain to names lifted pauses and revocations while `status` still listed them,
and with hosts' own certificates it stopped the whole fleet, with no call for `--force`.

**Cause.** All these go by name, and nothing recorded that a name had changed. A report carries the name that its agent had cached, and one without addresses could not be tied to any host.

**Fix.** A load works out what was renamed: a host by its address, a ToR by its hosts. In the same log entry it moves pauses, extends revocations, and saves each host's former names and addresses.
- A report may have its host's former name or addresses. With the host's own certificate it is saved under the present name, so that it cannot speak under another. A run that the same agent's secret owns counts too, which frees reports from before the upgrade.
- A certificate goes on fitting when only the domain changes. For any other renaming, `topology load` counts the host as stopped.
- A revocation covers the host's earlier names. Once the new name's is lifted, the agent that runs under it delivers its older reports under it, or they would block its spool.

**What the fix broke.** An independent test of the change found two holes. At first a lift also lifted the earlier names, for the spool's sake. But a stolen machine's replacement looks renamed, so admitting it readmitted the thief.
And a certificate that had followed a domain was tied to the revocation only while the host stayed in the topology.

**Rejected.** Letting the old certificate fit any new name at its address: a retired machine could then speak for its replacement.

**Tests.** `renames_test.go` in the collector, and `TestARenamingStopsHostsWhoseOwnCredentialsNoLongerFit`.

**Cost.** A new machine that takes over an address under a new name, in one load, looks renamed. It inherits the pause or revocation, which `status` and `revoke` show. A host may report on its last 256 former addresses.
