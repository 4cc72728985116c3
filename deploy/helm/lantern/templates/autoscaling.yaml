{{- with .Values.worker.autoscaling }}
{{- if .prometheus -}}
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: worker
spec:
  scaleTargetRef: {name: worker}
  minReplicaCount: {{ $.Values.worker.replicas }}
  maxReplicaCount: {{ .maxReplicas }}
  pollingInterval: 15
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ quote .prometheus }}
        # Only a shard's leader gives more than 0. Without one there is no value, and nothing is scaled.
        query: max(lantern_store_workers_needed{namespace="{{ $.Release.Namespace }}"} > 0)
        ignoreNullValues: "false"
        threshold: "1"
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown:
          stabilizationWindowSeconds: 300
          policies: [{type: Percent, value: 8, periodSeconds: 60}]
{{- end }}
{{- end }}
