# One paused host turned off DropsightNotWatching

**Found by** an independent test of the clients and connectors.

## How it showed
With one host of six paused and the other five dead, the rule stayed inactive.

## Cause
It took any paused agent, with fewer than two probing, for a pause of the fleet.

## Fix
The new gauge `dropsight_hosts_paused` counts the hosts that pauses cover, alive or not. The rule is excused only if that leaves fewer than two.

## Test
`one paused host does not excuse a dead fleet` in deploy/prometheus/rules_test.yml.

## Cost
One more series. Load the new rules after the collectors are upgraded.

## Attempts and wrong guesses
The states of agents are not enough: a dead host is `silent` whether or not a pause covers it, so a paused fleet with two dead hosts would page.
