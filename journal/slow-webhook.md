# A slow webhook held other findings' pages

**Found by** an independent test of the clients and connectors.

## How it showed
Twelve links failed together, and the webhook took 8 s for each request. The pages went out four at a time, the last after 16 s.

## Cause
A lane had four sends under way at most.

## Fix
Each send that has waited for over 125 ms makes room for another two, up to 512. A fast receiver still sees four at a time. The same twelve pages took at most 1.0 s.

## Test
`TestSlowAnswersHoldUpNoOtherPage`.

## Cost
A receiver that is slow because it serves one request at a time now gets a queue, and sees more repeats of keys. The drain hook has become threaded for that reason.

## Attempts and wrong guesses
A flat limit of some hundreds is simpler, but a burst of warnings would then overflow a small server's listen queue, in front of the page.
