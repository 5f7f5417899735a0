# `doctor` failed behind the deploy guide's own firewall rule

**Found by** an independent test of the operator's tools.

## How it showed
With the guide's rule for outgoing probes in place, the guide's next command failed its check of traces.

## Cause
Beside a running agent, `doctor` traces from the neighbouring range of ports, which the guide gave only for `dropsight probe`.

## Fix
The guide's table and rule cover both ranges.

## Test
None in CI: the fault was in the manual. `doctor` already names the ports that it needs.

## Cost
The suggested rule opens 1,312 more ports on the way out.
