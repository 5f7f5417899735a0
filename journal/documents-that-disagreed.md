# Documents that disagreed

**Found by** an independent reading of the promises of version 0.5.0, which listed the statements that contradicted each other.

| subject | what was true | outcome |
|---|---|---|
| `clean` means watched throughout; silent loss on a congested link pages; reordering is not loss | The product falls short | The promises stand. The bugs are `brief-drains`, `taken-for-congestion` and `wrong-severity` |
| Counts carry on through a failover; one NIC's trouble hides no fault on another | The product falls short, and only the limits said so | The promises stand. Both are now among the README's open bugs, without a test |
| How often a place is wrong | The limits quoted 0.4.0 | They quote the latest measurement, as the README does |
| Agents and collectors older than 0.4.0 | They are not supported in a running fleet | The manual no longer describes them at work |
| Renaming beside 0.4.0 | A newer leader refuses only the renaming of devices | The manual says so, and still says to rename nothing |
| An agent without its addresses | It exits, and systemd starts it again | The table of states says so |
| No grave failure in CI's random runs | One is listed as expected | The manual says so |
| A renaming and pauses; what changes the topology; the order of upgrades | | Earlier fixes had removed or corrected these |
| A restart succeeds, yet the agent waits for the collectors; a stop takes 4.5 s or 5 s | Both hold. The 4.5 s are for verdicts, and the goodbye follows | No change |
| Earlier changelogs call things fixed of which the limits keep a case | They name the cases that were fixed then | No change |
| 0.5.0 broke uses that 0.4.0 documented | Its upgrade steps name the changes to `--topology` and loads | No change |
