# Scrapes every collector. Put viewer.pem and rules.yml beside this file, and list your collectors.
# Give each site a job of its own: the rules and the dashboard tell them apart by it.
rule_files:
  - rules.yml

scrape_configs:
  - job_name: dropsight
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: viewer.pem
      cert_file: viewer.pem
      key_file: viewer.pem
      server_name: dropsight # every collector's certificate has this name
    static_configs:
      - targets: ["collector1:7000", "collector2:7000", "collector3:7000"]
