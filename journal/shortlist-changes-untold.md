# Webhooks never heard that a shortlist had changed

**Found by** an independent test of the core, by reading the code.

## How it showed
A finding's shortlist was replaced by other links, and no `updated` followed. A unit test confirmed it.

## Cause
The checksum of a place left the shortlist out, so that one which shrinks many times a second sends nothing.

## Fix
The ledger keeps the listed links. A link that is not among them makes it another place.

## Test
`TestAShortlistThatGainsALinkIsAnotherPlace`.

## Cost
More `updated` events, and 5 bytes in the ledger for each listed link. An older version that leads during an upgrade can send one needless `updated`.
