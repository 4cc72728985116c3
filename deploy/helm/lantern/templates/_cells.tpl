{{/*
The groups of a role's pods, as a list in YAML: those that serve every shard, and then each cell's. It takes the chart's root
and the role, which is worker or gateway. The first group's selector also matches the cells' pods, so it is scaled only without them.
*/}}
{{- define "lantern.groups" -}}
{{- $values := get .root.Values .role }}
{{- $cells := .root.Values.cells }}
{{- $scaled := ne .root.Values.worker.autoscaling.prometheus "" }}
{{- if and $cells (ne (len $cells) (add1 (len .root.Values.store.laterShards))) }}{{ fail "cells needs one entry for this release's shard, and one for each of store.laterShards" }}{{ end }}
{{- if not (or $cells $values.replicas) }}{{ fail (printf "%s.replicas may be 0 only with cells" .role) }}{{ end }}
- {name: {{ .role }}, replicas: {{ $values.replicas }}, scaled: {{ and $scaled (not $cells) }}, namespace: {{ quote .root.Release.Namespace }}}
{{- range $i, $cell := $cells }}
- name: {{ $.role }}-{{ add1 $i }}
  cell: "{{ add1 $i }}"
  replicas: {{ get $cell (print $.role "s") }}
  tag: {{ get $cell (print $.role "Tag") | quote }}
  scaled: {{ $scaled }}
  namespace: {{ $cell.namespace | default (ternary $.root.Release.Namespace "" (eq $i 0)) | quote }}
{{- end }}
{{- end }}

{{/* A cell that lost a zone with all its pods would have no standby left. */}}
{{- define "lantern.zoneSpread" -}}
- topologyKey: topology.kubernetes.io/zone
  maxSkew: 1
  whenUnsatisfiable: ScheduleAnyway
  labelSelector:
    matchLabels: {{ include "lantern.labels" . }}
{{- end }}
