# Webhooks never heard that a shortlist had changed

**Found by** an independent test of the core, by reading the code.

## How it showed
A finding's shortlist was replaced by other links, and no `updated` followed. A unit test confirmed it.

## Cause
The checksum of a place left the shortlist out, so that one which shrinks many times a second sends nothing.

## Fix
The ledger keeps every link that has been listed. A link that is not among them makes it another place.

## Test
`TestAShortlistThatGainsALinkIsAnotherPlace`.

## Cost
More `updated` events, and 5 bytes in the ledger for each listed link. An older version that leads during an upgrade can send one needless `updated`.
A webhook is not told when a link returns to the list, so read the finding before acting on one.

## Attempts and wrong guesses
The ledger first kept only the latest list. An independent test of that found 35 events in 9 s, where a list went round among equal paths at `--max-mbit 6`.
