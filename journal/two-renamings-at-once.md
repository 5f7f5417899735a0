# Loads that renamed two things at once

**Found** by an independent test of the operator's tools. Both follow from ordinary loads, such as a file from lldpd that replaces one written by hand.

| how it showed | cause | fix | test |
|---|---|---|---|
| Hosts gained a domain. Their certificates, from the site's authority, had another. The whole fleet was locked out, and `load` gave no warning | A full name stood for its first label, but that label was not followed through a renaming | It is followed, as far as only domains changed | `TestAFullNameGoesOnFittingAHostThatGainsAnotherDomain` |
| A ToR and its hosts' NICs were renamed. The paused rack probed again | A ToR was recognised only through a NIC of the same name | Also through a host's only cable, or by its address | `TestAToRIsKnownByHostsWhoseNICsAreRenamedToo` |

Each earlier test changed one name at a time. **Cost:** none.
