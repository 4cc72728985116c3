{{/*
What all roles' pods share. These take the chart's root, a role, and secrets: the
secrets to mount beside the credentials, by folder. A cell's pods also have a cell, and may have a tag.
*/}}

{{- define "lantern.labels" -}}
{app: lantern, role: {{ .role }}{{ with .cell }}, cell: {{ quote . }}{{ end }}}
{{- end }}

{{- define "lantern.podMetadata" -}}
labels: {{ include "lantern.labels" . }}
annotations:
  checksum/config: {{ include "lantern.config" . | sha256sum }}
{{- end }}

{{/* It ends with the volumes, so that a role can add some. */}}
{{- define "lantern.pod" -}}
{{- $values := get .root.Values .role -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.image.pullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: config
    configMap: {name: lantern-{{ .role }}}
  - name: credentials
    secret: {secretName: lantern-{{ .role }}, defaultMode: 288}
  {{- range $folder, $secret := .secrets }}
  - name: {{ $folder }}
    secret: {secretName: {{ quote $secret }}, defaultMode: 288}
  {{- end }}
{{- end }}

{{/* It ends with the volume mounts, so that a role can add one. */}}
{{- define "lantern.container" -}}
{{- $values := get .root.Values .role -}}
name: {{ .role }}
image: {{ printf "%s:%s" ($values.repository | default .root.Values.image.repository) (.tag | default $values.tag) | quote }}
args: [{{ .role }}, --config, /config/lantern.yaml]
livenessProbe:
  httpGet: {path: /livez, port: ops}
  timeoutSeconds: 5
readinessProbe:
  httpGet: {path: /readyz, port: ops}
{{- if eq .role "gateway" }}
  periodSeconds: 1
  failureThreshold: 2
{{- else if eq .role "relay" }}
  periodSeconds: 1
  # Workers must have found the pod first, and the cluster's DNS may keep an answer for 30 s.
  initialDelaySeconds: 40
{{- else }}
  periodSeconds: 2
{{- end }}
resources: {{ toJson $values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /config}
  - {name: credentials, mountPath: /credentials}
  {{- range $folder, $_ := .secrets }}
  - {name: {{ $folder }}, mountPath: /{{ $folder }}}
  {{- end }}
{{- end }}
