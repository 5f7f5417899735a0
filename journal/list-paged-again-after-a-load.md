# Removing a healthy rack made an acknowledged list page again

**Found** by an independent test of the operator's tools. A standing fault had a list of four links, and a load removed the healthy rack of one. A second list paged 3 s later.

**Cause.** A list that has lost a link is closed, and a new finding `continues` it only if all of its links were on the old list. The new locator has little evidence at first, so its list was longer.

**Fix.** A new list also continues an old one if they share a link, their harm is alike, and it has had no break of over 2.5 s.

**Test.** `TestAListThatALoadHasChangedContinuesTheFormer`, with the opposite cases.

**Cost.** A second, like fault that begins at the load, and whose list shares a link with the old one, inherits the acknowledgement. At first it kept that for good, and so never paged. Now `continues` and the acknowledgement end once its place shares no link with the old list. That needs store format 7, and a locator that still remembers the old finding (`TestAWiderListContinuesOneThatLostARackUntilItNarrowsToAnotherLink`, `TestACarriedAcknowledgementEndsIfTheFaultProvesToBeAnother`).
