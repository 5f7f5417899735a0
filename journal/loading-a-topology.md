# What a topology file may say, and what loading one may do

## A file within the size limit

One row of 60 million commas killed a leader with 3 GiB: the CSV reader keeps 40 bytes for each field, so 2.4 GB before any slice has grown. A limit on lines would not do, since quotes let a row span lines.
The reader is now fed through a limit of 256 KiB for each row. Seven million rows of nine bytes were the same trouble in another form, hence a million rows; 40,000 servers take about 200,000.

Collectors store a topology with each cable stated from both ends. So a file under the limit could be stored over it, and no later leader could have read it. That is now refused at the load.

## A file that is cut short

`topology load` plans for both topologies and counts the hosts that stop probing. Counting removed rows would miss a file that has every host but no addresses, and would refuse one that only renames them.
The check is in the command, not the API, so that programs that call `PUT /v1/topology` keep working, as does the command against older collectors. The bar of a quarter is a judgement: one rack of six passes.

## Loads in a row

Each load starts a new locator, which reads the recent reports again before its first step. With little to read that costs little: a fault was named in 1.0 s with no loads, 3.1 s under 180 loads in a row,
and 2.1 s under loads of 4,000 hosts, one run each with played agents. But once a start takes longer than the gap between loads, no locator ever steps. A test with a start of 0.2 s got no finding in 30 s.
The cure is to let a locator work for as long as it took to start, and at least 2 s, before the next replaces it. Refusing loads that come too soon would only move the trouble into scripts.

## Hosts that must not reach each other

Two VRFs on one fabric left a critical finding open for ever. Learning that from the probes would take a black hole for a policy, so the file has to say it.
A list of forbidden pairs grows with the square of the fleet and breaks the planner's symmetry. A name on each address is what NetBox and switches have already, and costs the planner nothing:
a VRF is treated as an address family was. It cannot say that A reaches B and C while B does not reach C. Such a hub gets an address in each VRF, or probes in one.

## NetBox's brackets

Stripping every trailing ` (…)` was my first plan. But NetBox shows a device that has no name, as patch panels often do, as `MODEL (ID)`, and those would have merged silently.
So names are settled after all files are read, and brackets go only where the rest is unique.
