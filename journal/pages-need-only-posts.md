# An Alertmanager that refused reads got no page

**Found by** an independent test against other people's programs.

## How it showed
Alertmanager answers every GET with 503 once eight are under way, so that it can go on taking alerts. With eight slow readers, another sender's alert paged and dropsight's did not.

## Cause
Each send began by reading the routes, and gave up on anything but a 4xx. The check that an ended alert had ended, and any one finding's silence, could fail a whole batch too.

## Fix
An alert that is not quiet is delivered once its post is. A batch with a page gives each read 1 s; repeats give them the usual 10 s, so a slow Alertmanager is still read.
A send can now fail for some findings only, so an acknowledgement whose silence cannot be made holds up no other event.

## Test
`TestPagesNeedOnlyPosts`, with reads that are refused and reads that hang.

## Cost
While reads fail, an alert is held for the last known routes, or the defaults, and an end is not checked against Alertmanager's clock.
