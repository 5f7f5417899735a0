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

## A second attempt

| Option | Outcome |
|---|---|
| A row count in what `import` and `show` write | Rejected. Every edit by hand would break it, and a comment would break programs that read the output as plain CSV |
| All of the command's limits for `PUT` | Rejected. It would refuse a real removal of a pod, which the API has always taken |
| Those limits, only if what is missing is the end of the topology | Built. It refuses large cuts, and takes the removal of the last host, on which the first attempt failed |
| Refuse what `show` prints, less its last rows | Built. Redundancy had missed a cut among the last device's own rows, which can lose its address |
| Comments that mark the beginning and the end | Built, for files that have them. They survive edits, and catch every cut. The closing one is also how a `PUT` says that a removal is meant |

**Wrong turn.** That was first `?force=true`. Collectors refuse parameters that they do not know, so the new command could not have loaded into a 0.4.0 group.

**Still left**, since no evidence can decide it: a small cut between rows of an unmarked file that states cables from one end.
