{{- if .Values.recorder.replicas }}
{{- $this := dict "root" . "role" "recorder" "secrets" dict -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: recorder
spec:
  replicas: {{ .Values.recorder.replicas }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{ include "lantern.labels" $this }}
  template:
    metadata:
      {{- include "lantern.podMetadata" $this | nindent 6 }}
    spec:
      {{- include "lantern.pod" $this | nindent 6 }}
        # An MP4 file is made here before it is stored.
        - name: tmp
          emptyDir: {}
        {{- with .Values.recorder.claim }}
        - name: recordings
          persistentVolumeClaim: {claimName: {{ quote . }}}
        {{- end }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "lantern.labels" $this }}
      containers:
        - {{ include "lantern.container" $this | indent 10 | trim }}
            - {name: tmp, mountPath: /tmp}
            {{- if .Values.recorder.claim }}
            - {name: recordings, mountPath: /recordings}
            {{- end }}
          env:
            - name: LANTERN_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # What the storage cannot take waits here, through restarts of the container.
            - {name: XDG_CACHE_HOME, value: /tmp}
          ports:
            - {name: ops, containerPort: 7409}
{{- end }}
