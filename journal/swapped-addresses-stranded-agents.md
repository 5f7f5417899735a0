# Correcting two swapped addresses stopped both agents

**Found** by an independent test of the agents. The topology had two hosts' addresses the wrong way round. After the load that corrected it, both agents stayed `starting` for good.

**Cause.** An agent asks for its name by address only at its start. Each kept the wrong name, and waited for the other's address to appear.

**Fix.** An agent that is not probing compares its addresses with its orders. If it has none of its own, and one that the roster gives to another host, it says goodbye and asks by address again. The goodbye spares the other agent the wait for a silent holder.

To ask whenever an address is missing was rejected on paper: a host whose NIC is down would get 404, and stop reporting its own trouble.

**Test.** `TestAnAgentGivesUpItsNameOnlyIfItsAddressIsAnotherHosts`.

**Cost.** An agent that cannot probe lists its addresses with each heartbeat.
