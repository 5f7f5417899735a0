# `probe` was clean while a host's drops hid the fabric's

Found by an independent test of the operator's tools, on Linux routers.

## How it showed
The caller's shaper dropped a quarter of the probes, and the fabric 1%. `probe` exited 0.

## Cause
While a host drops probes, all that are missing count as "dropped by a host". Those counted as arrived.

## Fix
A direction is clean only if every probe that was sent arrived.

## Test
`TestProbesThatAHostRefusedHideNoLoss`.

## Cost
A host that cannot keep up gives exit 1 on a healthy fabric. The output says which host, and why.
