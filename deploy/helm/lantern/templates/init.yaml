{{- /*
Only an installation founds the store, so pods that lose their disks later wait for an operator.
This is no hook, since `helm install --wait` would run that only once the store was ready.
*/ -}}
{{- if and .Release.IsInstall .Values.store.init }}
{{- $store := dict "root" . "role" "store" "secrets" dict }}
apiVersion: batch/v1
kind: Job
metadata:
  name: store-init
spec:
  template:
    metadata:
      labels: {{ include "lantern.labels" (dict "role" "init") }}
    spec:
      {{- include "lantern.pod" $store | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          image: {{ printf "%s:%s" .Values.image.repository .Values.store.tag | quote }}
          args: [init, --config, /config/lantern.yaml, --shard, 1/1, --timeout, 10m, $(RUN_OR_HELP)]
          envFrom:
            - configMapRef: {name: lantern-install-only}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: credentials, mountPath: /credentials}
{{- end }}
