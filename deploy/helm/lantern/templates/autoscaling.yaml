{{- range $group := include "lantern.groups" (dict "root" . "role" "worker") | fromYamlArray }}
{{- if $group.scaled }}
{{- with $.Values.worker.autoscaling }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ $group.name }}
spec:
  scaleTargetRef: {name: {{ $group.name }}}
  minReplicaCount: {{ $group.replicas }}
  maxReplicaCount: {{ .maxReplicas }}
  pollingInterval: 15
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ quote .prometheus }}
        # Only a shard's leader gives more than 0. Without one there is no value, and nothing is scaled.
        query: max(lantern_store_workers_needed{namespace="{{ required "autoscaling needs the namespace of each later cell's store" $group.namespace }}",cell="{{ $group.cell }}"} > 0)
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
{{- end }}
