# promtool test rules rules_test.yml
rule_files: [rules.yml]
evaluation_interval: 15s
tests:
  - name: a failover raises nothing
    interval: 15s
    input_series:
      - {series: 'dropsight_leader{job="dropsight",instance="a"}', values: 1x20 stale}
      - {series: 'dropsight_leader{job="dropsight",instance="b"}', values: 0x21 1x60}
      - {series: 'dropsight_analysis_lag_seconds{job="dropsight",instance="b"}', values: _x22 900 0x59}
      - {series: 'dropsight_agents{job="dropsight",instance="a",state="probing"}', values: 100x20 stale}
      - {series: 'dropsight_agents{job="dropsight",instance="b",state="probing"}', values: _x22 0 100x59}
      - {series: 'dropsight_agents{job="dropsight",instance="b",state="never-seen"}', values: _x22 100 0x59}
      - {series: 'dropsight_probes_total{job="dropsight",instance="a",outcome="received"}', values: 0+9x20 stale}
      - {series: 'dropsight_probes_total{job="dropsight",instance="b",outcome="received"}', values: _x22 0+9x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}

  - name: no leader
    interval: 15s
    input_series:
      - {series: 'dropsight_leader{job="dropsight",instance="a"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="DropsightNoLeader"}', value: 1}]

  - name: one of two sites loses every collector, and another its targets
    interval: 1m
    input_series:
      - {series: 'up{job="ams",instance="a"}', values: 1x200}
      - {series: 'dropsight_leader{job="ams",instance="a"}', values: 1x200}
      - {series: 'up{job="fra",instance="b"}', values: 1x5 0x195}
      - {series: 'dropsight_leader{job="fra",instance="b"}', values: 1x5 stale}
      - {series: 'up{job="lon",instance="c"}', values: 1x5 stale}
      - {series: 'dropsight_leader{job="lon",instance="c"}', values: 1x5 stale}
      - {series: 'up{job="node",instance="d"}', values: 0x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (job) (ALERTS{alertname="DropsightNoLeader",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{job="fra"}', value: 1}, {labels: '{job="lon"}', value: 1}]
      - expr: count by (job) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples: [{labels: '{job="fra"}', value: 1}]

  - name: no collector was ever scraped
    interval: 15s
    input_series:
      - {series: 'up{job="dropsight",instance="a"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="DropsightNoLeader"}', value: 1}]

  - name: a stuck locator
    interval: 15s
    input_series:
      - {series: 'dropsight_leader{job="dropsight",instance="a"}', values: 1x20}
      - {series: 'dropsight_analysis_lag_seconds{job="dropsight",instance="a"}', values: 0+15x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="DropsightAnalysisStuck"}', value: 1}]

  - name: a pause raises only its own alert, and late
    interval: 15s
    input_series:
      - {series: 'dropsight_leader{job="dropsight",instance="a"}', values: 1x1000}
      - {series: 'dropsight_agents{job="dropsight",instance="a",state="probing"}', values: 0x1000}
      - {series: 'dropsight_agents{job="dropsight",instance="a",state="paused"}', values: 100x1000}
      - {series: 'dropsight_probes_total{job="dropsight",instance="a",outcome="received"}', values: 7x1000}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 3h, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 245m
        exp_samples: [{labels: '{alertname="DropsightPaused"}', value: 1}]

  - name: one paused host does not excuse a dead fleet, and dead hosts do not undo a pause of all
    interval: 15s
    input_series:
      - {series: 'dropsight_agents{job="dead",instance="a",state="paused"}', values: 1x40}
      - {series: 'dropsight_agents{job="dead",instance="a",state="probing"}', values: 0x40}
      - {series: 'dropsight_agents{job="dead",instance="a",state="silent"}', values: 5x40}
      - {series: 'dropsight_hosts_paused{job="dead",instance="a"}', values: 1x40}
      - {series: 'dropsight_probes_total{job="dead",instance="a",outcome="received"}', values: 7x40}
      - {series: 'dropsight_agents{job="paused",instance="b",state="paused"}', values: 1x40}
      - {series: 'dropsight_agents{job="paused",instance="b",state="silent"}', values: 5x40}
      - {series: 'dropsight_hosts_paused{job="paused",instance="b"}', values: 6x40}
      - {series: 'dropsight_probes_total{job="paused",instance="b",outcome="received"}', values: 7x40}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="DropsightNotWatching",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{job="dead"}', value: 1}]

  - name: every other rule fires
    interval: 15s
    input_series:
      - {series: 'dropsight_leader{job="dropsight",instance="a"}', values: 1x260}
      - {series: 'dropsight_collectors{job="dropsight",instance="a",role="unreachable"}', values: 1x260}
      - {series: 'dropsight_agents{job="dropsight",instance="a",state="probing"}', values: 80x260}
      - {series: 'dropsight_agents{job="dropsight",instance="a",state="silent"}', values: 20x260}
      - {series: 'dropsight_probes_total{job="dropsight",instance="a",outcome="received"}', values: 7x260}
      - {series: 'dropsight_ports_poorly_watched{job="dropsight",instance="a"}', values: 3x260}
      - {series: 'dropsight_ports_unwatched{job="dropsight",instance="a"}', values: 2x260}
      - {series: 'dropsight_analysis_failures_total{job="dropsight",instance="a"}', values: 0x240 1x20}
      - {series: 'dropsight_analysis_lag_seconds{job="dropsight",instance="a"}', values: 40x260}
      - {series: 'dropsight_alert_receivers_missing{job="dropsight",instance="a"}', values: 1x260}
      - {series: 'dropsight_notices{job="dropsight",instance="a"}', values: 1x260}
      - {series: 'dropsight_agents_delayed{job="dropsight",instance="a"}', values: 9x260}
      - {series: 'dropsight_alert_events_waiting{job="dropsight",instance="a",receiver="webhook-1"}', values: 1x260}
      - {series: 'dropsight_alert_failures_total{job="dropsight",instance="a",receiver="webhook-1"}', values: 0+1x260}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 62m
        exp_samples:
          - {labels: '{alertname="DropsightCollectorDown"}', value: 1}
          - {labels: '{alertname="DropsightAgentsNotProbing"}', value: 1}
          - {labels: '{alertname="DropsightNotWatching"}', value: 1}
          - {labels: '{alertname="DropsightPortsPoorlyWatched"}', value: 1}
          - {labels: '{alertname="DropsightPortsUnwatched"}', value: 1}
          - {labels: '{alertname="DropsightAnalysisFailing"}', value: 1}
          - {labels: '{alertname="DropsightAnalysisBehind"}', value: 1}
          - {labels: '{alertname="DropsightNoAlertReceiver"}', value: 1}
          - {labels: '{alertname="DropsightNotice"}', value: 1}
          - {labels: '{alertname="DropsightReportsDelayed"}', value: 1}
          - {labels: '{alertname="DropsightAlertsUndelivered"}', value: 1}
