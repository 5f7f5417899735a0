# `between` missed a fault after a load was undone

**Found** by an independent check of recorded answers. A wrong topology was loaded, undone 9 s later, and followed by an unrelated one. A later fault gave `unknown` for a span that held it.

**Cause.** A topology that returns within 12 s has one unbroken record, with the wrong one inside it. Records were joined in the order of their starts, so the third load, which changed nothing for the pair, prolonged the wrong paths.

**Fix.** A topology's paths are not carried on while an earlier one outlasts it. A change of VRF, which the note of a load also overlooked, now counts as a change of paths.

**Test.** `TestALoadThatWasUndoneDecidesNoLaterPaths` and `TestAHostThatMovesToAnotherVRFHasNoPathFromThen`.
