# Staged parts kept an old name

**Found** by an independent record of clients' requests. A load swapped two hosts' names between the parts of one upload. The healthy host then got the other's `interface_down`.

**Cause.** A part gets its host's name when it is staged, but the date of the last part. The locator reads a name as of that date.

**Fix.** The last part gets 409 if a staged name has changed hands since. Agents of every version then send all parts again.

**Rejected.** Putting the topology's version into the upload's id. A repeat of a saved upload would then lose its receipt, and be told that nothing is saved.

**What went wrong.** The first version also refused the second try: a part is acknowledged before its node has applied it. The node now catches up before it refuses.

**Cost.** The node that takes a last part unpacks the earlier ones once more.

**Test.** `TestAnUploadInPartsStaysItsHostsThroughASwapOfNames`.
