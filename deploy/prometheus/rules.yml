# These rules watch dropsight itself. Findings go straight to Alertmanager: give the collectors --alertmanager.
# Only the leader reports on the fleet, so each rule drops `instance` and rides out a failover. Give each group of collectors a job of its own.
groups:
  - name: dropsight
    rules:
      - alert: DropsightNoLeader
        # A job that has had collectors is expected to have a leader while it has targets, and for an hour after.
        expr: |
          (group by (job) (up and on (job) last_over_time(dropsight_leader[15d]) or last_over_time(dropsight_leader[1h]))
            unless on (job) dropsight_leader == 1)
          or on () absent(dropsight_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No dropsight collector leads{{ with $labels.job }} in {{ . }}{{ end }}, so faults raise no findings or alerts
          description: Agents keep their reports until a majority of collectors is back.

      - alert: DropsightCollectorDown
        expr: sum by (job) (max by (job, role) (max_over_time(dropsight_collectors{role=~"unreachable|catching-up"}[1m]))) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A dropsight collector is unreachable or behind
          description: Run `dropsight status`. One more failure may stop the group.

      - alert: DropsightAgentsNotProbing
        expr: |
          sum by (job) (max by (job, state) (max_over_time(dropsight_agents{state=~"probing|paused"}[1m])))
            / sum by (job) (max by (job, state) (last_over_time(dropsight_agents[1m]))) < 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of hosts are probing or paused
          description: Run `dropsight status`.

      - alert: DropsightNotWatching
        # A pause explains it only if it leaves fewer than two hosts, alive or not.
        expr: |
          sum by (job) (rate(dropsight_probes_total{outcome="received"}[2m])) == 0
            unless (max by (job) (sum by (job, instance) (last_over_time(dropsight_agents[1m])))
              - (max by (job) (max_over_time(dropsight_hosts_paused[1m]) or max_over_time(dropsight_agents{state="paused"}[1m])) > 0)) < 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No dropsight agent receives probes, so the fabric is not being watched
          description: Run `dropsight status`, and `dropsight doctor` on a host.

      - alert: DropsightPaused
        expr: max by (job) (max_over_time(dropsight_agents{state="paused"}[1m])) > 0
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: Probing has been paused on {{ $value }} hosts for hours
          description: "`dropsight status` says who paused them. `dropsight resume` ends it."

      - alert: DropsightAnalysisFailing
        # increase() would miss a failure before a new leader's first scrape.
        expr: |
          max by (job) (dropsight_analysis_failures_total > 0
            unless dropsight_analysis_failures_total == dropsight_analysis_failures_total offset 15m)
        labels: {severity: warning}
        annotations:
          summary: dropsight's analysis failed and began again
          description: "`dropsight status` has the error. The reports are kept."

      - alert: DropsightAnalysisBehind
        expr: max by (job) (min_over_time(dropsight_analysis_lag_seconds[1m])) > 15
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: dropsight's findings come {{ $value | humanizeDuration }} late
          description: Look at the leader's CPU and log.

      - alert: DropsightAnalysisStuck
        # The lag of a locator that does nothing grows with the clock. A new leader's is high for a moment, as it reads old reports.
        expr: max by (job) (last_over_time(dropsight_analysis_lag_seconds[30s])) > 60
        for: 45s
        labels: {severity: critical}
        annotations:
          summary: dropsight has not analysed what it saved {{ $value | humanizeDuration }} ago, so faults raise no findings
          description: Run `dropsight status`, and look at the leader's log. The reports are kept.

      - alert: DropsightPortsUnwatched
        expr: max by (job) (max_over_time(dropsight_ports_unwatched[1m])) > 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: No probes cross {{ $value }} ports, as when links are drained or down
          description: The page lists them under Coverage.

      - alert: DropsightPortsPoorlyWatched
        expr: max by (job) (max_over_time(dropsight_ports_poorly_watched[1m])) > 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} ports get too few probes to show 0.03% loss in 2 s"
          description: The page lists them under Coverage.

      - alert: DropsightNotice
        expr: max by (job) (max_over_time(dropsight_notices[1m])) > 0
        for: 30m
        labels: {severity: info}
        annotations:
          summary: dropsight has a notice, such as a topology file that is out of date
          description: Run `dropsight status`.

      - alert: DropsightReportsDelayed
        expr: max by (job) (max_over_time(dropsight_agents_delayed[3m])) > 0
        for: 8m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} agents hold reports that the collectors have not taken, so findings come late"
          description: Run `dropsight status`.

      - alert: DropsightNoAlertReceiver
        expr: max by (job) (max_over_time(dropsight_alert_receivers_missing[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: dropsight's findings page nobody, though they used to
          description: Give the collectors --alertmanager or --webhook again, or --no-alerts.

      - alert: DropsightAlertsUndelivered
        expr: |
          max by (job, receiver) (max_over_time(dropsight_alert_events_waiting[1m])) > 0
            and sum by (job, receiver) (increase(dropsight_alert_failures_total[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: dropsight cannot deliver alerts to {{ $labels.receiver }}
          description: Run `dropsight findings` to see what is open. The leader's log has the error.
