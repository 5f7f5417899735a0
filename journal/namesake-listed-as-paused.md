# A host that took a retired host's name was listed as paused and silenced

**Found by** an independent test of the operator's tools. Version 0.5.0 has it too.

## How it showed
A host was paused, silenced and taken out of the topology. A later load gave its name to another machine. `status` and `silence` listed that name, while the machine probed and its cable paged.

## Cause
Orders hold on to ids, and wait for a device that has left. They were listed under its last name with no mark, even once that name meant another device.

## Fix
Answers leave out such a pause or silence while another device has the name, or another cable the port. It covers nothing in the topology then. It stays saved, and is listed again once the name is free.

## A first attempt
The first fix listed the orders with a new field, and "(the former one)" after the name. The tester's script still read them as the namesake's, as would any program written for 0.5.0.

## Test
`TestAHostThatTakesARetiredOnesNameIsNotListedAsPausedOrSilenced`. It also checks that a renamed host, and one that has merely left, stay listed.
