# `verify` took a forgotten count for zero

**Found by** two independent tests, of answers and of the manual. Under `--max-mbit 20`, with a host paused in mid-test, `verify` said "7,227 of 7,227 lost" of a healthy cable. Under `--max-mbit 40` it blamed a healthy switch.

**Cause.** A burst may last 45 s, and a receiver forgot a five-tuple after 20 s without a probe, or after 4 s if it needed the room. Asked later, it answered zero and vouched for that.
A five-tuple falls idle when its sender is paused or stalls. It also does when its share is a single train, which goes out at the start.

**Fix.** The receiver notes the latest arrival that it has not kept, for whatever reason, and vouches for no count that reaches back to it. It also keeps a count for a minute, or every long test would have become `untested`.

**The same mistake elsewhere.**

| count | when it is gone |
|---|---|
| A test's trains beyond the 65,536th of a five-tuple | They were left out, and the rest vouched for. Fixed by the same rule |
| A test's count after a restart, a pause or a missed key | Already not vouched for |
| A sender's record of a window | Already answered as unsure |
| A task that gets no answer | Already left out |

**Test.** `TestACountIsWholeOrIsNotVouchedFor`.

**Cost.** Counts that nobody asks for stay three times as long. Their number has the same limit.
