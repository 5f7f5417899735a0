# LLDP from EOS, NX-OS and Junos

Each make's output is turned into what lldpd would have printed, so names, aliases and second neighbours are settled in one place.

The reader was tried on the recorded output in the test data of SuzieQ (netenglabs/suzieq, Apache 2.0): six fabrics with 44 switches, of each make alone and mixed.
All six imported. The cables of the mixed one and of one of Junos routers were read over, and none was compared with a known cabling. None of that data is in this repository, and the tests use files that were written for them.

What the real files showed:

- EOS puts quotes inside a port id that is a name.
- NX-OS shortens its own ports to `Eth1/1`, but advertises `Ethernet1/1`. Its brief output has the neighbour's name under `chassis_id`.
- Junos advertises a port by a number. In its detailed output `lldp-local-port-id` is that number, and in its brief one the port's name.
- No make prints the switch's own name, so the file's name stands for it.

The detailed form of NX-OS was not among those files. It follows the field names that public parsers use.
Those fabrics' servers ran no LLDP, so servers behind these switches are covered only by the tests.
