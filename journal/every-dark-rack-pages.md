# A rack without power could go without a page

**Found** with real agents. A silence on one rack swallowed the page for another, and a rack whose switch outlived its hosts by a few seconds never paged. The reverse happened too: a silenced leaf paged when it rebooted.

**Causes.** One host's finding stood for all racks, and a silence was matched against that host alone. One answered trace vetoed the page for the whole absence. An absence that followed a restart joined the restart's episode, and so paged under that cause.

**Decision.** Every dark rack is listed in a critical finding, in `dark_racks`. The finding is silenced only if each rack has a silence on all of its switches or on all of its hosts. A rack joins only a page whose host is still away. The 20 s count from the switch's last answer. The page always gets an episode of its own, with the cause `silent`.

**Options that were weighed and not built.** One critical finding for each rack needs no new field, but a pod would page once for each rack. Telling the locator about silences would make a saved finding depend on them, and would fail when a silence is added after the rack goes dark.

**Cost.** A switch that limits its answers could now pass for dead while its hosts are paused. So it must miss four times as many traces in a row as it has been seen to skip, up to 64 for each host. Both counts are sums over the rack: a first version took the most that any one host had seen skipped, and paged for a switch that answered every 25 s. Its first long gap can still page. Racks are matched to silences by name, so a renaming during the outage can end the silence.

**Tests.** `TestADarkRackPagesOnceUnlessItIsSilencedItself` and `TestASwitchThatSkipsManyTracesIsNotTakenForDead`.
