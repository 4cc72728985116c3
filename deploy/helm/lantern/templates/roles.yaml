{{- if and (not .Values.relay.replicas) (or .Values.relay.only .Values.relay.turn.host) }}{{ fail "relay.only and relay.turn.host need relay.replicas" }}{{ end }}
{{- range $role := compact (list "store" "gateway" "worker" (and .Values.relay.replicas "relay") (and .Values.recorder.replicas "recorder")) }}
{{- if or (eq $role "store") (not $.Values.store.earlierShards) }}
{{- $this := dict "root" $ "role" $role }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: lantern-{{ $role }}
data:
  lantern.yaml: |
    {{- include "lantern.config" $this | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $role }}
spec:
  maxUnavailable: 1
  {{- if eq $role "store" }}
  # An unready node may be the one that the others wait for, so it can always be replaced.
  unhealthyPodEvictionPolicy: AlwaysAllow
  {{- end }}
  selector:
    matchLabels: {{ include "lantern.labels" $this }}
{{- end }}
{{- end }}
