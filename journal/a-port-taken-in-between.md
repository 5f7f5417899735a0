# A test's Alertmanager found its port taken

**Found by** CI: `TestAlertmanagerPagesOnce` waited in vain, and Alertmanager had logged "address already in use".

**Cause.** The test asked for a free port on 127.0.0.1, closed it, and passed it on. Another socket got it in between.

**Fix.** Each such program gets a loopback address of its own. No assertion or limit changed. The collision was seen once and not reproduced, so no test shows it.
