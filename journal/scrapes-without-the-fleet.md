# A busy leader's scrape said that it did not lead

**Found by** the project's own test of a starved leader, in which 2 of 23 scrapes lacked the fleet's figures.

**A wrong guess.** [An earlier entry](the-lag-stood-still.md) blamed a slow majority. But that run had one collector.

**Cause.** The 3 s for hearing from a majority also covered all the work of a scrape. Once they had passed, the next read failed, and the scrape gave `dropsight_leader 0`. A test reproduced that by holding up one read; the starved run was not repeated.

**Fix.** A scrape confirms the leadership once, within 3 s, and has 8 s in all. Prometheus gives up after 10 s by default, so a leader that is slower still gives only its own figures.

**Test.** `TestABusyLeadersScrapeHasTheFleetsFigures`.
