# A node with a failing disk deposed every leader

**Found by** an independent test of the collectors.

## How it showed
Of five nodes one was dead, and writes to another's `state.db` gave EIO. The three sound ones went through 18 terms in 49 s. No leader lasted long enough to label a dead server, and `verify` failed.

## Cause
A node whose disk fails starts over after a second, as if restarted. While a voter is silent, [each start moves the others to a new term](rejoin.md).

## Fix
After a try that cost a term and lasted under a minute, the node rests four times as long as before, up to a minute.

## Test
`TestANodeWhoseDiskKeepsFailingSeldomDeposesTheLeader`.

## Cost
Such a node may return up to a minute after its disk is mended. Until then the group still has an election each minute.

## Attempts and wrong guesses
The process could keep its promise in memory, and need no new term. That would be a new way past the census, which the exhaustive search does not model, so it was left alone.
