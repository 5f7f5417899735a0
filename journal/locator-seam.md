# A seam, so that the locator can be replaced

## The problem

The locator that searches the whole fleet went blind beside standing faults: at 4,000 hosts it named 1 of 6 new floor faults beside 40, and none beside 200.
It had grown from 7,000 lines to 26,000 in three attempts to mend it. One was a true replacement that landed unproven, and 123 of 528 runs then blamed falsely.
The other two added a mechanism beside the old ones. So the next one has to be built apart, be compared on the same scenarios, and then take over whole.

The collector called 14 methods of the old locator, and four packages outside it used its inner types.

## Options

| option | for | against |
|---|---|---|
| Replace it in place | No switch | Main is broken until the new one is as good |
| Run both on the same evidence, and compare | One run judges both | They need different traffic: surveys and tests, or mapped five-tuples |
| **One interface, and a switch for the whole fleet** | Each gets its own traffic; deleting one is deleting a folder | Two runs for each comparison |

## What was built

`internal/locate` is only the seam: `Apply` takes one input, `Step` returns what to save and to order, and `Coverage` is for the page and `between`.
The old locator is `locate/old`. `route`, `hosthealth`, `interval` and `publish` serve both. A test forbids imports between old and new.

The switch is `collector --locator mapped`, or `DROPSIGHT_LOCATOR=mapped`, which both labs also read. It is one of the fleet's replicated settings and not
a node's own, because agents' traffic has to match the leader's locator through a failover. It is hidden, since it goes when the old locator does.

`Ready.Unfinished` and `Close` serve only the old search, which pauses between steps. The first draft dropped them, but the old locator's tests
of suspects then wait behind its search. They go with it.

`Ready.Decided` is new. The lag used to count how far reports had been read, and so stayed at 0 while a search ran for minutes.
