# Example scrape configuration. Create the token with
#   fenmark admin token add prometheus --role viewer
# and copy the `token` field of its profile to fenmark.token.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: fenmark
    scheme: https
    scrape_interval: 5s
    tls_config: {ca_file: ca.crt}
    authorization: {credentials_file: fenmark.token}
    static_configs:
      - targets: ["scada-a.example:7420", "scada-b.example:7420", "scada-c.example:7420"]
