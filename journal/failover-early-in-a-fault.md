# A failover early in a fault can leave only a list (open)

**Found by** a fault test of the collectors, while another bug's fix was being checked.

## How it showed
With real collectors and played agents, the leader was stopped 0.3 or 0.6 s into a fault. The finding ended as a list of five links in 3 of 4 runs, two of them on 0.3.0. From 0.9 s on, none of 6 did.

## Cause
Not found.

## Fix
None.

## Test
None shows it.

## Cost
None.

## Attempts and wrong guesses
The same timings on the simulated fleet, on six kinds of link, named the link 12 times of 12. What differs was not found.
