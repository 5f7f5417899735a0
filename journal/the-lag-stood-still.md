# An overloaded leader gave one unchanged lag

## How it showed
An independent check flooded a collector with hits and restarted it. `/v1/status` then gave the same lag for 30 s, twice.

## Cause
This was found by reading. A new leader's lag is the age of the report that it is reading again. Only the locator's overview gives that, and none is made during a weighing.

## Fix
That age now grows with the clock until the next overview. It costs nothing.

## Test
`TestTheLagGrowsBetweenTwoOverviews`. The flood was not repeated.

## Left open
In another run, 2 of 23 scrapes of a starved leader lacked the fleet's figures. A leader gives none unless a majority confirms it within 3 s, which is the likely cause. That was neither reproduced nor changed.
