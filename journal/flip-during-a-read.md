# A bit that flipped during a query was served

**Found by** `lab history --nodes 5 --faults 100 --seed 2 --rate 500`, in one run.

## How it showed
`changed`: one page of reports held a report that no client had sent so. The leader's file had been damaged 17 ms before the answer. Later answers were right.

## Cause
A value is checked and then read in place, from the mapped file. Pages are [checked again](flipped-bits.md) when the transaction ends, but that leaves out the values on pages of over 4 kB. A flip between check and use went unseen.

## Fix
The values that a transaction has handed out since it met such a page are checked again at its end.

## Test
`TestABitThatFlipsInAValueWhileItIsReadFailsTheTransaction`.

## Cost
One more checksum of each such value, and its key in memory until the transaction ends.

## Attempts and wrong guesses
Copying each value before its check would do too, but allocates all that a scan passes over.
