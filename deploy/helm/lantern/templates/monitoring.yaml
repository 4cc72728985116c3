{{- if .Values.monitoring.enabled -}}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: lantern
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {app: lantern}
  podMetricsEndpoints:
    - port: ops
      interval: 15s
      # The alerts and the dashboard know a role by its job.
      relabelings:
        - {sourceLabels: [__meta_kubernetes_pod_label_role], targetLabel: job, replacement: lantern-$1}
        - {sourceLabels: [__meta_kubernetes_pod_name], targetLabel: instance}
        # Each shard has a namespace of its own.
        - {sourceLabels: [__meta_kubernetes_pod_label_role, __meta_kubernetes_namespace], regex: "store;(.*)", targetLabel: shard}
{{- if not .Values.store.earlierShards }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: lantern
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "alerts.yaml" | nindent 2 }}
{{- end }}
{{- end }}
