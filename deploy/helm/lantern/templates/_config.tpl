{{/* Each role's section of the configuration file, before its `flags`. */}}

{{/* A final dot keeps a name that has no record from being asked of public DNS. */}}
{{- define "lantern.storeDomain" -}}
store.{{ .Release.Namespace }}.svc.{{ trimSuffix "." .Values.clusterDomain }}.
{{- end }}

{{- define "lantern.peerCount" -}}
{{ .Values.store.peers | default .Values.store.replicas }}
{{- end }}

{{- define "lantern.peers" -}}
{{- range until (include "lantern.peerCount" . | int) }}
store-{{ . }}: store-{{ . }}.{{ include "lantern.storeDomain" $ }}:7001
{{- end }}
{{- end }}

{{- define "lantern.shard" -}}
{{- with .Values.store.id }}{{ . }}@{{ end }}
{{- range until (min .Values.store.replicas (include "lantern.peerCount" .) | int) }}{{ if . }},{{ end }}store-{{ . }}.{{ include "lantern.storeDomain" $ }}:7000{{ end }}
{{- end }}

{{- define "lantern.flags.store" -}}
data: /data/store
listen: ":7000"
peer-listen: ":7001"
ops: ":7009"
{{- with .Values.store.id }}
id: {{ quote . }}
{{- end }}
peers: {{- include "lantern.peers" . | indent 2 }}
{{- end }}

{{- define "lantern.flags.gateway" -}}
store: {{ prepend .Values.store.laterShards (include "lantern.shard" .) | toJson }}
listen: ":8443"
ops: ":7209"
{{- if .Values.gateway.tlsSecret }}
tls-cert: /tls/tls.crt
tls-key: /tls/tls.key
{{- end }}
{{- $urls := .Values.gateway.turn.urls }}
{{- with .Values.relay.turn.host }}{{ $urls = append $urls (printf "turns:%s:443?transport=tcp" .) }}{{ end }}
{{- with $urls }}
turn-url: {{ toJson . }}
turn-secret-file: /turn/secret
{{- end }}
{{- end }}

{{- define "lantern.flags.worker" -}}
store: {{ prepend .Values.store.laterShards (include "lantern.shard" .) | toJson }}
media: ":{{ .Values.worker.mediaPort }}"
{{- with .Values.worker.webhook.url }}
webhook-url: {{ quote . }}
webhook-secret-file: /webhook/secret
{{- end }}
{{- if .Values.relay.replicas }}
relay: ["{{ include "lantern.relayAddresses" . }}=relays.{{ .Release.Namespace }}.svc.{{ trimSuffix "." .Values.clusterDomain }}.:7301"]
relay-secret-file: /relay/secret
relay-only: {{ .Values.relay.only }}
{{- end }}
{{- end }}

{{- define "lantern.relayAddresses" -}}
{{- if not .Values.relay.addresses }}{{ fail "relay.replicas needs relay.addresses" }}{{ end }}
{{- range $i, $ip := .Values.relay.addresses }}{{ if $i }},{{ end }}{{ if contains ":" $ip }}[{{ $ip }}]{{ else }}{{ $ip }}{{ end }}:{{ $.Values.relay.service.port }}{{ end }}
{{- end }}

{{- define "lantern.flags.relay" -}}
secret-file: [/credentials/secret]
ops: ":7311"
{{- if .Values.relay.turn.host }}
turn: ":5349"
turn-secret-file: /turn/secret
tls-cert: /tls/tls.crt
tls-key: /tls/tls.key
{{- end }}
{{- end }}

{{- define "lantern.flags.recorder" -}}
{{- $recorder := .Values.recorder -}}
{{- if eq (empty $recorder.bucket.url) (empty $recorder.claim) }}{{ fail "recorder.replicas needs either recorder.bucket.url or recorder.claim" }}{{ end -}}
gateway: [{{ required "recorder.replicas needs recorder.gateway" $recorder.gateway | quote }}]
token-keys: /credentials/token.keys
ops: ":7409"
storage: {{ $recorder.bucket.url | default "/recordings" | quote }}
{{- if $recorder.bucket.url }}
s3-endpoint: {{ required "recorder.bucket.url needs recorder.bucket.endpoint" $recorder.bucket.endpoint | quote }}
s3-credentials: /credentials/s3
{{- end }}
{{- end }}

{{/* The whole file. It takes the chart's root and a role. */}}
{{- define "lantern.config" -}}
{{- $flags := include (print "lantern.flags." .role) .root | fromYaml }}
{{- if has .role (list "store" "gateway" "worker") }}{{ $_ := set $flags "credentials" "/credentials" }}{{ end }}
{{- $flags = mergeOverwrite $flags (get .root.Values .role).flags }}
{{- $file := dict "log-format" "json" "log-level" .root.Values.logLevel .role $flags }}
{{- toYaml $file }}
{{- end }}
