# Pages once for each link fault, and gathers host trouble into one message. Put in your own receivers.
route:
  receiver: tickets
  group_by: [alertname]
  routes:
    - matchers: ['severity="critical"']
      receiver: pager
      group_by: [alertname, finding]
      group_wait: 1s # a finding is already the sum of many reports

receivers:
  - name: pager
    webhook_configs: [{url: "http://pager.example/"}]
  - name: tickets
    webhook_configs: [{url: "http://tickets.example/"}]
