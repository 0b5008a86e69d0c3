# Scrapes every node of a cluster. See docs/monitoring.md for the two files of credentials.
rule_files: [alerts.yaml]

scrape_configs:
  - job_name: stet
    scrape_interval: 15s
    scheme: https
    tls_config: &credentials
      ca_file: ca.pem
      cert_file: monitor.pem
      key_file: monitor.pem
      server_name: node.stet
    http_sd_configs: # One entry for each controller. Prometheus merges equal targets.
      - {url: "https://10.0.0.1:7301/nodes", tls_config: *credentials}
      - {url: "https://10.0.0.2:7301/nodes", tls_config: *credentials}
      - {url: "https://10.0.0.3:7301/nodes", tls_config: *credentials}
    relabel_configs:
      - {action: labeldrop, regex: __meta_url}
