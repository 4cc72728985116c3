{{- if .Values.relay.replicas }}
{{- $this := dict "root" . "role" "relay" "secrets" dict }}
{{- if .Values.relay.turn.host }}
{{- $_ := set $this "secrets" (dict "turn" .Values.gateway.turn.secret "tls" .Values.relay.turn.tlsSecret) }}
{{- if eq (int .Values.relay.service.port) 443 }}{{ fail "TURN takes port 443, so relay.service.port must be another" }}{{ end }}
{{- end -}}
apiVersion: v1
kind: Service
metadata:
  name: relay
  annotations: {{ toJson .Values.relay.service.annotations }}
spec:
  type: LoadBalancer
  # Every relay must see a client's own address, since that is all that it knows some clients by.
  externalTrafficPolicy: Local
  ipFamilyPolicy: PreferDualStack
  selector: {{ include "lantern.labels" $this }}
  ports:
    - {name: udp, port: {{ .Values.relay.service.port }}, targetPort: udp, protocol: UDP}
    - {name: tcp, port: {{ .Values.relay.service.port }}, targetPort: tcp}
    {{- if .Values.relay.turn.host }}
    - {name: turn, port: 443, targetPort: turn}
    {{- end }}
---
# Workers tell every relay of their clients, and a new one must know them before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: relays
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "lantern.labels" $this }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: relay
spec:
  replicas: {{ .Values.relay.replicas }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{ include "lantern.labels" $this }}
  template:
    metadata:
      {{- include "lantern.podMetadata" $this | nindent 6 }}
    spec:
      {{- include "lantern.pod" $this | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "lantern.labels" $this }}
      containers:
        - {{ include "lantern.container" $this | indent 10 | trim }}
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # The brackets are for IPv6, and do no harm to IPv4.
            - {name: LANTERN_LISTEN, value: "[$(POD_IP)]:7301"}
            - {name: LANTERN_MEDIA, value: "{{ if contains ":" (join "," .Values.relay.addresses) }}[::]{{ end }}:3478"}
          ports:
            - {name: udp, containerPort: 3478, protocol: UDP}
            - {name: tcp, containerPort: 3478}
            - {name: turn, containerPort: 5349}
            - {name: workers, containerPort: 7301, protocol: UDP}
            - {name: ops, containerPort: 7311}
{{- end }}
