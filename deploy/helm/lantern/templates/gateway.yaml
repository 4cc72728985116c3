{{- if not .Values.store.earlierShards }}
{{- $this := dict "root" . "role" "gateway" "secrets" dict }}
{{- with .Values.gateway.tlsSecret }}{{ $_ := set $this.secrets "tls" . }}{{ end }}
{{- if or .Values.gateway.turn.urls .Values.relay.turn.host }}
{{- $_ := set $this.secrets "turn" (required "gateway.turn.urls and relay.turn.host need gateway.turn.secret" .Values.gateway.turn.secret) }}
{{- end }}
{{- range $group := include "lantern.groups" $this | fromYamlArray }}
{{- $this := merge (pick $group "cell" "tag") $this }}
{{- with $ }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $group.name }}
  annotations: {{ toJson .Values.gateway.service.annotations }}
spec:
  type: {{ .Values.gateway.service.type }}
  selector: {{ include "lantern.labels" $this }}
  ports:
    - {name: clients, port: {{ .Values.gateway.service.port }}, targetPort: clients}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $group.name }}
spec:
  replicas: {{ $group.replicas }}
  # A gateway that cannot find the store learns so from the first clients that resume on it. The rollout must wait for those.
  minReadySeconds: 30
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{ include "lantern.labels" $this }}
  template:
    metadata:
      {{- include "lantern.podMetadata" $this | nindent 6 }}
    spec:
      {{- include "lantern.pod" $this | nindent 6 }}
      # The preStop hook takes 10 s of this.
      terminationGracePeriodSeconds: 40
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "lantern.labels" $this }}
        {{- if $group.cell }}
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
          lifecycle:
            # Let the load balancer forget this pod, or the clients that it sends away would come back to it.
            preStop: {sleep: {seconds: 10}}
          ports:
            - {name: clients, containerPort: 8443}
            - {name: ops, containerPort: 7209}
{{- end }}
{{- end }}
{{- end }}
