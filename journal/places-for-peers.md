# A full node turned its peers away

With 40,000 agents on three nodes of 20,000 open files each, the loss of a follower [cost seven elections](sharing-the-agents.md), and uploads took 40 s. A review of the admitted limits listed it.

## Cause
This comes from reading. A full node closed every new connection before it knew who called. Nodes dial each other afresh whenever a request times out, so in a storm they could lose touch for good.

## Fix
Half of the reserve of open files now takes connections whose first TLS message says that they come from a collector. Others are closed at that message, or after 2 s without one.
They get no TLS alert, which a client would show as a refusal of its credentials. Going by source address would spare that step, but fails behind address translation.

`TestANodeThatAgentsHaveFilledStillTakesItsPeers` covers it. Agents get up to 384 fewer places on a node.

## What is left
The run was not repeated, as it needs several machines. Two nodes with fewer places than there are agents will still be slow in a storm; the packaged unit allows 262,144 files.
