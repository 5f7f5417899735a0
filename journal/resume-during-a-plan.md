# A resumed host was paused again for a moment

**Found** by an independent test of the collectors, with no fault. A host that was resumed while the leader planned for its pause got the order to pause once more, after `resume` had returned: for 1.5 s at 20,000 hosts.

**Cause.** The finished plan did without the host, and a host that the plan does without stays paused until the next plan.

**Fix.** Such a plan is never put in force, but made anew. If that happens twice, the third does without no paused host, so it stands.

**Test.** `TestAHostThatIsResumedWhileItsPauseIsPlannedForStaysResumed`.

**Cost.** A load that such a `resume` overtakes waits for one or two more plans.
