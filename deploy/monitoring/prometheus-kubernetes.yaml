# Scrape settings for Kubernetes. With the Prometheus operator, use the Helm chart's instead.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: lantern-kubernetes
    kubernetes_sd_configs:
      - role: pod
        # Each further shard has a namespace of its own. Add it here.
        namespaces: {names: [lantern]}
    relabel_configs:
      - source_labels: [__meta_kubernetes_pod_label_app, __meta_kubernetes_pod_container_port_name]
        regex: lantern;ops
        action: keep
      # The alerts and the dashboard know a role by its job.
      - source_labels: [__meta_kubernetes_pod_label_role]
        target_label: job
        replacement: lantern-$1
      - source_labels: [__meta_kubernetes_pod_name]
        target_label: instance
      - source_labels: [__meta_kubernetes_pod_label_role, __meta_kubernetes_namespace]
        regex: store;(.*)
        target_label: shard
