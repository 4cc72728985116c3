{{/*
The number of workers that a group's Deployment states, or nothing if that is left to its autoscaler. It takes the chart's root and the group.

A number that is taken out of a manifest falls to 1, so a group whose autoscaling is switched on states the one that it has.
It can stop doing so only if Helm applies on the server, and only once the autoscaler owns the field.
*/}}
{{- define "lantern.workerReplicas" -}}
{{- $live := lookup "apps/v1" "Deployment" .root.Release.Namespace .group.name }}
{{- $running := dig "spec" "replicas" 0 $live | int }}
{{- $wanted := int .group.replicas }}
{{- if not .group.scaled }}
  {{- if and (gt $running $wanted) (include "lantern.hasAutoscaler" .) }}
    {{- fail (printf "this ends the autoscaling of %s, and would stop %d of its workers at once: set its number to %d, and lower that in a later upgrade" .group.name (sub $running $wanted) $running) }}
  {{- end }}
  {{- $wanted }}
{{- else if not $live }}
{{- else if not (include "lantern.hasAutoscaler" .) }}
  {{- max $running $wanted }}
{{- else if and (dig "metadata" "annotations" "states-replicas" "" $live) (not (include "lantern.replicasHandedOver" $live)) }}
  {{- $running }}
{{- end }}
{{- end }}

{{- define "lantern.hasAutoscaler" -}}
{{- if .root.Capabilities.APIVersions.Has "keda.sh/v1alpha1/ScaledObject" }}
{{- if lookup "keda.sh/v1alpha1" "ScaledObject" .root.Release.Namespace .group.name }}true{{ end }}
{{- end }}
{{- end }}

{{/* It takes a running Deployment, and is true if Helm applies that on the server and no longer owns its number. */}}
{{- define "lantern.replicasHandedOver" -}}
{{- range .metadata.managedFields }}
{{- if and (eq .operation "Apply") (hasPrefix "helm" .manager) (not (hasKey (dig "fieldsV1" "f:spec" dict .) "f:replicas")) }}true{{ end }}
{{- end }}
{{- end }}
