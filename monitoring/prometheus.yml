# What to add to Prometheus's configuration. The alerts rely on the two jobs' names.
rule_files:
  - alerts.yml

scrape_configs:
  # Every node and every gateway, each about itself.
  - job_name: paddock
    scrape_interval: 15s
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]

  # The whole cluster. Any node knows, so three in different zones are enough at any size.
  - job_name: paddock-cluster
    scrape_interval: 15s
    metrics_path: /metrics/cluster
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]

  # Each disk's size, used bytes, project and I/O. It needs a credential, which may be read-only. One node is enough.
  ## - job_name: paddock-disks
  ##   scrape_interval: 1m
  ##   scheme: https
  ##   metrics_path: /v1/disk-metrics
  ##   tls_config: {ca_file: admin.pem, cert_file: admin.pem, key_file: admin.pem, server_name: node.paddock}
  ##   static_configs:
  ##     - targets: ["10.0.0.1:7400"]
