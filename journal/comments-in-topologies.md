# Comments dropped rows, or became part of a name

**Found** by an independent test with files as people write them. A quote in a `#` comment opened a CSV field that swallowed the next rows, and `swp1 # spare cable` became a port.

**Cause.** Comments were recognised after the CSV reader had run, and only at the start of a row.

**Fix.** They are taken out first, by a scan that knows quotes and fields. The CSV reader's own option would not do: a first column of tickets starts with `#7`, and a note in the midst of a row may hold one.
`Slot #2` stays a name. Saving the samples again as spreadsheets do then showed comments that had moved into a field, and those go too.
An independent test then filled a short row with a comment's commas, and put a host into the VRF "ask bob". A comma with a space after it is now prose, unless the row has such separators itself.

**What the fix nearly broke.** A stored topology may already have such a name, at both ends of its cable. So a file that is exactly what the collectors write is read as it is.
And the same file now has another digest, which at an upgrade would have counted as an edit: see [old-files-undo-a-load](old-files-undo-a-load.md).

**Tests.** `comments_test.go` in `topology`.
