# Renumbered racks traded pauses

**Found** by independent tests. Swapping two racks' numbers or subnets moved pauses, silences and revocations. A host that returned in place of a loaner lost its pause, and a real leaf inherited the silence of the made-up `fabric`.

**Cause.** Matching tried rules in a fixed order. A rack that is renamed with its hosts looks unchanged by names, and an address on a like-named port passed for the same host.

**Fix.** A match is clear if two of name, address and place agree, and clear matches come first. A device that is back with its name and an address is itself. A load that would have to guess is refused if something holds on to the device. The made-up switch matches nothing, and its pause becomes the fleet's.

**Tests.** `topology/witnesses_test.go`, `TestALoadThatLeavesAPausedHostInDoubtIsRefused`, `TestNoRealSwitchInheritsFromTheMadeUpOne`.

**Cost and limits.** A load matches twice, and some need two steps. `--dry-run` does not show doubts. Parallel cables that trade ports at one end are still guessed.
