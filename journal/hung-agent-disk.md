# A disk that hung held up every report

**Found by** an independent test of the core. With the data disk frozen, a lossy link got no finding and the host no label.

**Cause.** Delivery goes on when a write fails, but it waited for ever for one that never returned.

**Fix.** A call on the log is given up after 5 s, and counts as a failure: reports are delivered from memory, and the host is labelled `disk_full`. No other call is made until it returns, and the log is then marked stale.

**Test.** `TestADiskThatHangsCostsNoDelivery`.

**Cost.** A goroutine and a timer for each write. A disk that takes over 5 s for one gets the label too.
