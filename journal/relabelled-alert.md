# An alert that a proxy relabelled never resolved

**Found** by an independent test of alerts, on real processes. A proxy turned `severity=critical` into the site's own word. Every post then counted as failed.

**Cause.** The check for dropped alerts looked for all four of dropsight's labels. Firing was never confirmed, so Resolved never followed.

**Fix.** A listed alert is known by its `finding` label or its link. One that the same post ends does not count.

**Cost.** When an alert seems to be missing, all alerts are listed once, in case the label `finding` itself was renamed.

**Test.** `TestAnAlertThatAProxyRelabelsCountsAsTaken`.
