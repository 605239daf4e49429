# Scrapes a federation's nodes. Copy web-token and trusted.pem from its keys folder to beside this file.
rule_files: [alerts.yml]

global:
  evaluation_interval: 5s

scrape_configs:
  - job_name: tagwarden
    scrape_interval: 5s
    authorization:
      credentials_file: web-token
    scheme: https # On loopback too, so that only a node is ever shown the token.
    tls_config:
      ca_file: trusted.pem
      server_name: tagwarden-node
    static_configs:
      - targets: ["quay.example:7480", "yard.example:7480", "gate.example:7480"] # Each host and web_port.
