# A verdict was dropped, and never weighed again

**Found** by a developer, in 1 of 24 virtual timings of `ports/siblings`. Two uplinks lost 80% for 3 s, and one got no finding. It is what [an earlier fix](sibling-takes-all.md) left.

**Cause.** The first link was named, and had the untraced hits of both. Two weighings then proposed their group, so that stayed the second link's rival for 1.2 s. A list with a named link in it is dropped as more of that link's fault.
The last hits came in before the rival lapsed, and nothing asked for another weighing.

**Fix.** A verdict whose only rivals are from its trial is weighed again until they lapse.
The first version did so whatever other rivals it had. CI then showed a dead host link, behind two dead uplinks, whose shortlist opened and was withdrawn five times in 1.4 s. That more weighings can make a list flap so is not mended.

**Test.** `TestAVerdictThatIsDroppedForARivalOfItsTrialIsWeighedAgain`. That timing passes.

**Cost.** A few more weighings.

**Failed attempt.** Taking the group off the search's rivals where traces show the link. The search had not proposed that rival.
