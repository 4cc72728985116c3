{{- /* The job fails until the store has been founded and every worker and gateway reaches it. It is safe to repeat. */ -}}
{{- if and .Release.IsInstall .Values.store.init .Values.store.earlierShards }}
apiVersion: batch/v1
kind: Job
metadata:
  name: add-shard
spec:
  backoffLimit: 20
  template:
    metadata:
      labels: {{ include "lantern.labels" (dict "role" "add-shard") }}
    spec:
      {{- include "lantern.pod" (dict "root" . "role" "store" "secrets" (dict "admin" "lantern-admin")) | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: add-shard
          image: {{ printf "%s:%s" .Values.image.repository .Values.store.tag | quote }}
          args:
            - shards
            - set
            - --credentials=/admin
            {{- range append .Values.store.earlierShards (include "lantern.shard" .) }}
            - {{ print "--store=" . | quote }}
            {{- end }}
            - $(RUN_OR_HELP)
          envFrom:
            - configMapRef: {name: lantern-install-only}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: admin, mountPath: /admin}
{{- end }}
