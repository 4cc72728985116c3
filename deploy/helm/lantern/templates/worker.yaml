{{- if not .Values.store.earlierShards }}
{{- $this := dict "root" . "role" "worker" "secrets" dict }}
{{- if .Values.relay.replicas }}{{ $_ := set $this.secrets "relay" "lantern-relay" }}{{ end }}
{{- if .Values.worker.webhook.url }}
{{- $_ := set $this.secrets "webhook" (required "worker.webhook.url needs worker.webhook.secret" .Values.worker.webhook.secret) }}
{{- end }}
{{- range $group := include "lantern.groups" $this | fromYamlArray }}
{{- $this := merge (pick $group "cell" "tag") $this }}
{{- $replicas := include "lantern.workerReplicas" (dict "root" $ "group" $group) }}
{{- with $ }}
---
# A Deployment, not a DaemonSet, so that `kubectl drain` evicts a worker and waits for it.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $group.name }}
  {{- if and $group.scaled $replicas }}
  annotations: {states-replicas: "true"}
  {{- end }}
spec:
  {{- with $replicas }}
  replicas: {{ . }}
  {{- end }}
  strategy:
    rollingUpdate: {maxSurge: 8%, maxUnavailable: 0}
  selector:
    matchLabels: {{ include "lantern.labels" $this }}
  template:
    metadata:
      {{- include "lantern.podMetadata" $this | nindent 6 }}
    spec:
      {{- include "lantern.pod" $this | nindent 6 }}
      # A drain waits for a store quorum and for room elsewhere, and a kill then would stop the calls.
      terminationGracePeriodSeconds: 86400
      {{- if not .Values.relay.only }}
      # Clients send media straight to the node.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      {{- if $group.cell }}
      topologySpreadConstraints:
        {{- include "lantern.zoneSpread" $this | nindent 8 }}
      {{- end }}
      containers:
        - {{ include "lantern.container" $this | indent 10 | trim }}
          env:
            - name: LANTERN_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- with $group.cell }}
            - {name: LANTERN_CELL, value: {{ quote . }}}
            {{- end }}
            - name: LANTERN_HOST
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: NODE_IP
              valueFrom: {fieldRef: {fieldPath: status.{{ ternary "podIP" "hostIP" .Values.relay.only }}}}
            # The brackets are for IPv6, and do no harm to IPv4.
            - {name: LANTERN_LISTEN, value: "[$(NODE_IP)]:7100"}
            - {name: LANTERN_OPS, value: "[$(NODE_IP)]:7109"}
            {{- if not (hasKey .Values.worker.flags "media-advertise") }}
            - {name: LANTERN_MEDIA_ADVERTISE, value: "$(NODE_IP)"}
            {{- end }}
          ports:
            - {name: links, containerPort: 7100}
            - {name: liveness, containerPort: 7100, protocol: UDP}
            - {name: ops, containerPort: 7109}
{{- end }}
{{- end }}
{{- end }}
