# Proof of an address for every first agent

With the shared `agent.pem`, a host that has never had an agent goes to the first that claims it. Proof of the address is demanded only while some host is revoked.

- **Let a first agent in, and let it yield later to one with proof.** Built (6215fa47), and not taken. It failed `TestAClaimantsOwnProbesDoNotKeepItOut`, and two neighbours could take a live host from its agent, which is worse than the bug.
- **Demand proof whenever two peers can challenge.** Read through, and not built. The proof crosses the host's own link, to a port that 0.6.0 did not need open. A new host behind a firewall would be refused after an upgrade. So would a new host whose link drops everything, which is a fault that it is there to report.

So `shared-credentials` stays. Credentials for each host close it.
