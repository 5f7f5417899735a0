# Answers that were too good

## `clean` for traffic that no probe resembles
A link dropped 1% of TCP, of ECN-capable packets, of one UDP port and of one class, in turn. `between` and `verify` said `clean` each time.

Answering "cannot say" would be true of every answer, and so useless. Each answer now says which traffic it holds for, in a sentence and as `traffic`.

`between` could have quoted today's flags. That is wrong for any span before `--classes` or `--mtu` changed, so the history records both, and an answer gives what was probed throughout.
Two details mattered. Version 0.4.0 reads an unknown record of the fleet as a gap, so these have a subject of their own, which it skips.
And a new leader records up to 72 s of its predecessor's time, so a question looks that much further back.

## A green headline over a failed test
A test joined only the findings that existed when it began, and the headline read only the tests on findings.
Joining later findings fixes that one order of events, but a link can also fail a test and never get a finding, or have only an acknowledged warning.
So the leader keeps each cable's failed test until one passes, by the cable's stable id. Notes cannot be listed, which is why they are in one note and not read from each cable's.
Tests that 0.4.0 saved are not in it. A clean test does not join a finding that opened meanwhile, since the harm may have come after its probes.

## "Last seen 31 s ago" for a live fault
A standing finding is saved about once a minute. Saving it every second would cost 200 replicated writes a second in a lived-in fleet, for a label.
The page says "ongoing" while the finding is open and no older than that.
