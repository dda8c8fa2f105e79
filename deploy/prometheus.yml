# An example Prometheus configuration. The alert rules and the dashboard expect
# one job per cluster, whose name starts with "wqkv".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: wqkv
    scheme: https
    tls_config:
      # wqkv certs --dir certs --client prometheus=monitor
      ca_file: ca.crt
      cert_file: prometheus.crt
      key_file: prometheus.key
      server_name: node.wqkv.internal
    static_configs:
      - targets: ["10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"]
