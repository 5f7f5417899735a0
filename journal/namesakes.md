# `db1` and `db1.dc2` were taken for each other

**Found** as a lead from reading, and shown by an independent test of the operator's tools. `revoke db1` stopped `db1.dc2`. And once `db1.dc2` had left the topology, its file spoke for `db1`, and got the probe key.

**Cause.** A full name in a certificate also stands for its first label, for authorities that add a domain. That held even when the full name was, or had been, another host's.

**Fix.** A revocation lists the hosts that were its namesakes when it was made, and spares them. A name that has left the topology is noted, and no longer stands for its first label.

**Rejected.** Taking the files of `issue` literally would stop fleets that issued full names for short ones. Sparing whoever is in the topology now would let a revoked host back in under its own full name.

**Tests.** `TestRevokingAHostSparesItsNamesakeInAnotherDomain`, `TestAHostsFileFollowsItsDomainAndFitsNoOtherHost`.

**Left.** Older versions noted neither. A revocation from then must be made again, and the file of a namesake that left then must be revoked with `--file`.
