# A lost address ended the agent

**Found** by an independent test of the clients. A host lacked its one address for over 4 s, as it does on IPv6 whenever its NIC is down. The agent said goodbye and exited, and the host was labelled `stopped` and `restarted`. A shorter loss got no label.

**Cause.** With one of two addresses gone, the prober runs on and reports `host_route`. With none it cannot open, and the agent gave up after five tries, as it should on a machine that its orders are not for.

**Fix.** An agent that has probed in this run waits for its address without limit, and reports each second of that as `host_route`.

**Not kept.** Letting the prober finish its open verdicts first would gain nothing: they need readings of counters, and there is no device left to read.

**Test.** `TestAnAgentThatLosesItsAddressSaysSoAndWaits`. **Cost:** one small report a second meanwhile.
