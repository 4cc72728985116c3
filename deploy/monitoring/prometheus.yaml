# Scrape settings for the machines of deploy/lantern.yaml.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: lantern-store
    static_configs:
      - targets: ["10.0.0.1:7009", "10.0.0.2:7009", "10.0.0.3:7009"]
        labels: {shard: "0"}
  - job_name: lantern-worker
    static_configs:
      - targets: ["10.0.1.1:7109", "10.0.1.2:7109"]
  - job_name: lantern-gateway
    static_configs:
      - targets: ["10.0.2.1:7209", "10.0.2.2:7209"]
  # - job_name: lantern-relay
  #   static_configs:
  #     - targets: ["10.0.4.1:7311", "10.0.4.1:7312"]
  # - job_name: lantern-recorder
  #   static_configs:
  #     - targets: ["10.0.3.1:7409", "10.0.3.2:7409"]
