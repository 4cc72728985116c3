# A Deployment, not a DaemonSet, so that `kubectl drain` evicts a worker and waits for it.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: worker
spec:
  replicas: 3
  strategy:
    # The replacement starts first, so an update needs one spare node.
    rollingUpdate: {maxSurge: 8%, maxUnavailable: 0}
  selector:
    matchLabels: {app: lantern, role: worker}
  template:
    metadata:
      labels: {app: lantern, role: worker}
    spec:
      # SIGTERM drains the worker, which exits when its last room has moved. That waits
      # for a store quorum and for room elsewhere, and a kill then would stop the calls.
      terminationGracePeriodSeconds: 86400
      # Clients send media straight to the node.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {lantern/worker: "true"}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: lantern-worker
          args: [worker, --config, /config/lantern.yaml]
          env:
            - name: LANTERN_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: LANTERN_HOST
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: NODE_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            # The brackets are for IPv6, and do no harm to IPv4.
            - {name: LANTERN_LISTEN, value: "[$(NODE_IP)]:7100"}
            - {name: LANTERN_OPS, value: "[$(NODE_IP)]:7109"}
            # Clients must be able to reach this. See "Workers" in docs/deploy.md.
            - {name: LANTERN_MEDIA_ADVERTISE, value: "$(NODE_IP)"}
          ports:
            - {name: links, containerPort: 7100}
            - {name: liveness, containerPort: 7100, protocol: UDP}
            - {name: ops, containerPort: 7109}
          livenessProbe:
            httpGet: {path: /livez, port: ops}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: ops}
            periodSeconds: 2
          resources:
            requests: {cpu: "4", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: credentials, mountPath: /credentials}
      volumes:
        - name: config
          configMap: {name: lantern}
        - name: credentials
          secret: {secretName: lantern-worker, defaultMode: 0440}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lantern, role: worker}
