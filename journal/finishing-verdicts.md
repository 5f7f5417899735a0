# New orders threw away the last 2 s of losses

**Found by** an independent test of the agent and of the locator. A plain `rotate-key`, a `pause` or a clean restart just after a floor fault left it unreported. The journal had admitted the same of an address that comes or goes.

**Cause.** A verdict waits 2.1 s for late probes. Any new key made the receiver blind for the minute before, and the sender unsure. A pause stopped the reading of the ring. A stop, a new port or a new address closed the sockets at once.

**Fix.** A key blinds only a host that has missed the phase in which it is merely accepted. A paused host sends nothing, but listens for 2.1 s more. A prober that is to end goes on until no verdict is open, for 4.5 s at most: as usual before a stop, and without sending before other sockets.

**Test.** `TestNewOrdersFinishOpenVerdicts`, `TestAnEngineIsSettledOnceItsLossesAreReported`, `TestANewAddressWaitsForOpenVerdicts`.

**Cost.** A stop or a change of port takes up to 4.5 s where there is loss or a dead peer, and no longer than before where there is none. Losses of the last 100 ms before a pause, whose senders have not yet answered, still end as unknown. So do those before a link bounces, since the host then vouches for nothing.

**Wrong turns.** The first test for "no verdict is open" counted trains that were merely arriving in pieces, so a clean fabric never settled.
