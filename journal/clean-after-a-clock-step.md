# A step of the collectors' clocks made a harmed span clean

**Found** by an independent test of the collectors. A port lost 1%, and `between` said so. A time server then put all collectors an hour ahead for 25 s, in which the fault ended.
The same question, about seconds in which every clock had been right, now gave `clean`.

**Cause.** A finding is dated whole by the wall clock of its last save. The history keeps each part under the clock of its own time. So the span was watched, and its finding lay an hour away.

**Fix.** The history notes each step of the clock. For each time between two steps that a question meets, findings are also sought under the other offsets, and judged by their place on the timeline.
That only ever adds findings to an answer.

**Test.** `TestAFindingThatIsSavedWhileTheClockIsWrongStillBearsOnItsTime`.

**Cost.** One more search for each other offset. The last 64 steps are kept, and one that is taken back within 2 s can go unseen. The finding's own dates stay those of the wrong clock.

**Rejected.** Fixing a finding's offset when it opens: one that opened under the wrong clock would then miss all its time after the repair of the clock.
