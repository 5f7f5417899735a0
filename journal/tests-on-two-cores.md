# The README's test command failed on 2 cores

**Found by** an audit of the checks.

## How it showed
`internal/locate` ran past Go's limit of 10 minutes.

## Cause
Its simulations take about 1,100 s of CPU with one seed. CI runs them on ten cores with a longer limit, so it never noticed.

## Fix
The six longest, about 475 s of that, run only where `LOCATE_SEEDS` is set. CI sets it, so it runs every test that it did.

## Test
The package, run by hand on 2 cores. CI still runs the README's command in three stages, and not as typed.

## Cost
A plain `go test` leaves out those six.

## Attempts and wrong guesses
A `-timeout` in the README would keep every test, but leaves the command that people type from habit failing.
