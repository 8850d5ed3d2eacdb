# The alerts and the dashboard expect one job for each cluster, named seam or seam-SOMETHING.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: seam
    scheme: https
    tls_config:
      ca_file: /etc/seam/certs/ca.crt
      cert_file: /etc/seam/certs/client.crt
      key_file: /etc/seam/certs/client.key
    static_configs:
      - targets: [seam-a1:7401, seam-b1:7401, seam-c1:7401]
