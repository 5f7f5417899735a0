# `probe` passed a size that it never sent

A tester's lead, reproduced between namespaces.

## How it showed
`probe --mtu 9000 --size 8000` between hosts with an MTU of 1500 lost nothing, said nothing of it, and exited 0. So did `--mtu 9000` alone.

## Cause
The prober cuts its probes to the host's MTU, as an agent must.

## Fix
Either host refuses a `--size` that it cannot send, or an `--mtu` above 1500 that it lacks. A run ends with an error if the MTU falls below that. The usual mix still stops at a smaller MTU.

## Test
`TestALengthThatAHostCannotSendIsRefused` and `TestAnMTUThatFallsBelowTheSizeEndsTheRun`.

## Cost
None. A listener of 0.3.0 does not refuse.
