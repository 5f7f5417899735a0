# `topology import` went by names that only looked right

**Found** by an independent test of the clients. It merged the hosts `web1` and `web1.staging` of a valid topology, kept a management switch on Junos's `em0` as a third spine, and took the server `pp-web1`, or one with a port `frontend0`, for a patch panel.

**Cause.** Each was a guess from a name, which nothing could overrule and no note mentioned.

**Fix.** Two names in one topology file are two devices. In other formats, where one device does come with and without its domain, they are still joined, with a note.
`em0`, `me0` and `vme` count as management ports on a switch, as `eth0` does, and a device with a management name and three cables that stays in gets a note. `front` must be a word, and what `--hosts` matches is no panel by its name.

**Test.** `TestDevicesAreNotTakenForWhatTheirNamesResemble`.

**Again, from lldpd.** An independent test of the operator's tools then merged the same two hosts from their own files, with no note: the check looked within one file only.
Names whose chassis ids differ are now two devices, whichever file shows them. Two files of one format without ids give the note. Test: `TestNamesakesInLLDPAreToldApartByTheirChassis`.
