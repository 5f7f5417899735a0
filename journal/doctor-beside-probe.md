# `doctor` beside `probe` blamed the firewall

**Found** by an independent test of the agents. It exited 1 on a host without a firewall.

**Cause.** Beside an agent, `doctor` borrowed the ports that `probe` uses, and gave the same advice for any error.

**Fix.** It traces from ports of that range which no prober binds, so the documented firewall rule still covers them. A port that is in use gets advice of its own.

**Test.** `TestTracesBesideAnAgentAndAProbe`.
