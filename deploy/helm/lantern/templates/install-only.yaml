{{- /*
A rollback to the first revision makes its Jobs again, and they must then do nothing. So each takes its last argument from here.
This is a hook, which a rollback leaves as the last upgrade wrote it.
*/ -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: lantern-install-only
  annotations:
    helm.sh/hook: pre-install,pre-upgrade
data:
  RUN_OR_HELP: {{ ternary "--log-level=info" "--help" .Release.IsInstall | quote }}
