# A silence muted the cable that got its port's name

**Found** by independent tests. After two cables traded ports, a critical fault did not page. A silence from 0.4.0 stayed on the name, and a lift from the cable's other end did nothing.

**Cause.** A silence covered its cable's ids or its port's name. The store also extended and lifted by the name.

**Fix.** Ids alone decide. A silence without them is bound to the cable that had the port when it was made. Alerts get the silences as they are listed. From format 7, the store compares cables.

**Tests.** `TestASilenceCoversOneCableWhateverBecomesOfItsPortsName`.

**Limit.** A silence from 0.4.0 does not follow a port that 0.5.0 renamed, since that load left no record.
