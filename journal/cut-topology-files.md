# A topology file that is cut short

**Found** by the project itself: [loading-a-topology](loading-a-topology.md) admits that only the command checks, and only for large losses.

**Fixed in part.** A file that lacks hosts, has no last line break, and stops in a row that the topology in use completes is now refused, by `PUT /v1/topology` as well. In the test, every cut within a host's row is.

**Not fixed.** A file that is cut between rows is, byte for byte, one from which those hosts were removed on purpose. Giving `PUT` the command's limits would refuse what the API's documentation says that it takes,
and would still pass a smaller loss. Refusing every file without a last line break would stop scripts that join their rows. A closing line in the format would settle it, but no existing file has one.

**An attempt that failed.** The collectors keep devices in the file's order, so a cut loses just the last of them. A check that refused such a file caught every cut of the test.
It also refused the removal of the last host, which is the usual way to undo an addition, and so broke two tests that do that. The two files are the same bytes, sent to the same collectors: any rule takes both or neither.
A wrong load is listed by the command, loses no saved data, and is undone by the next, so the check went.

**What does work** is redundancy in the file. If cables are stated from both ends, a cut that loses a device leaves a row that names it, and that is refused (`TestNoCutLosesADeviceOfAFileThatStatesCablesFromBothEnds`). `import` and `show` write such files.

**Tests.** `cut_test.go` in `topology`. `TestAFileThatIsCutBetweenRowsIsRefused` is expected to fail.
