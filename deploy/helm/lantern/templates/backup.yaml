{{- with .Values.backup }}
{{- if .schedule }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: backup
spec:
  schedule: {{ quote .schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 3
      template:
        metadata:
          labels: {{ include "lantern.labels" (dict "role" "backup") }}
        spec:
          automountServiceAccountToken: false
          enableServiceLinks: false
          imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
          restartPolicy: Never
          securityContext:
            runAsNonRoot: true
            fsGroup: 65532
            seccompProfile: {type: RuntimeDefault}
          volumes:
            - name: admin
              secret: {secretName: lantern-admin, defaultMode: 288}
            - name: bucket
              secret: {secretName: lantern-backup, defaultMode: 288}
          containers:
            - name: backup
              image: {{ printf "%s:%s" $.Values.image.repository $.Values.gateway.tag | quote }}
              args:
                - backup
                - {{ printf "%s/" (required "backup.schedule needs backup.bucket.url" .bucket.url | trimSuffix "/") | quote }}
                - {{ print "--gateway=" (required "backup.schedule needs backup.gateway" .gateway) | quote }}
                - --credentials=/admin
                - {{ print "--s3-endpoint=" (required "backup.schedule needs backup.bucket.endpoint" .bucket.endpoint) | quote }}
                - --s3-credentials=/bucket/s3
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: admin, mountPath: /admin}
                - {name: bucket, mountPath: /bucket}
{{- end }}
{{- end }}
