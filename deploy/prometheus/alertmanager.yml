# Pages once for each link fault, and gathers host trouble into one message. Put in your own receivers.
route:
  receiver: tickets
  group_by: [alertname]
  # An alert fires for at least as long as the longest of these, on any route.
  group_wait: 30s
  group_interval: 30s
  routes:
    - matchers: ['severity="critical"']
      receiver: pager
      group_by: [alertname, finding, recurrence]
      group_wait: 1s # a finding is already the sum of many reports

receivers:
  - name: pager
    webhook_configs: [{url: "http://pager.example/"}]
  - name: tickets
    webhook_configs: [{url: "http://tickets.example/"}]
