{{- $this := dict "root" . "role" "store" "secrets" dict -}}
{{- /* Nodes that the running ones do not know are never ready, and the budget would then let no pod be replaced. */ -}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace "store" }}
{{- $known := dig "metadata" "annotations" "peers" .spec.replicas . | int }}
{{- /* If none is ready the budget stops nothing, and nodes that have all restarted wait for the new ones. */ -}}
{{- $rolled := or (eq (dig "status" "updatedReplicas" 0 . | int) (int .spec.replicas)) (not (dig "status" "readyReplicas" 0 .)) }}
{{- if and (gt (int $.Values.store.replicas) (int .spec.replicas)) (gt (int .spec.replicas) 0) (or (lt $known (int $.Values.store.replicas)) (not $rolled)) }}
{{- fail (printf "to add store nodes, first set only store.peers=%v and run roll-store.sh" $.Values.store.replicas) }}
{{- end }}
{{- end -}}
apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  clusterIP: None
  # Nodes must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{ include "lantern.labels" $this }}
  ports:
    - {name: links, port: 7000}
    - {name: peers, port: 7001}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
  annotations:
    peers: {{ include "lantern.peerCount" . | quote }}
spec:
  serviceName: store
  replicas: {{ .Values.store.replicas }}
  # No node is ready without a quorum, so all start together. A rolling update of such a
  # set deletes a pod even while another is unready, so roll-store.sh updates them.
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{ include "lantern.labels" $this }}
  template:
    metadata:
      {{- include "lantern.podMetadata" $this | nindent 6 }}
    spec:
      {{- include "lantern.pod" $this | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "lantern.labels" $this }}
      containers:
        - {{ include "lantern.container" $this | indent 10 | trim }}
            - {name: data, mountPath: /data}
          env:
            - name: LANTERN_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: links, containerPort: 7000}
            - {name: peers, containerPort: 7001}
            - {name: ops, containerPort: 7009}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.store.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.store.storage }}}
