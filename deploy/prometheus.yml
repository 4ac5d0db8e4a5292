# An example for the machines of deploy/topology.toml. List the metrics port of every node.
global:
  scrape_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: zanzibar
    static_configs:
      - targets: ["10.0.0.1:7601", "10.0.0.2:7601", "10.0.0.3:7601"]
      - targets: ["10.0.1.1:7601", "10.0.1.2:7601", "10.0.1.3:7601", "10.0.1.4:7601", "10.0.1.5:7601"]
      - targets: ["10.0.2.1:7601", "10.0.2.2:7601", "10.0.2.3:7601", "10.0.2.4:7601", "10.0.2.5:7601", "10.0.2.6:7601"]
      - targets: ["10.0.2.7:7601", "10.0.2.8:7601", "10.0.2.9:7601", "10.0.2.10:7601", "10.0.2.11:7601", "10.0.2.12:7601"]
