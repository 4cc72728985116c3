apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  clusterIP: None
  # Nodes must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {app: lantern, role: store}
  ports:
    - {name: links, port: 7000}
    - {name: peers, port: 7001}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: store
  replicas: 3
  # Without a quorum no node is ready until all are up, so all must start together.
  podManagementPolicy: Parallel
  # A rolling update of such a set deletes a pod even while another is unready, and
  # ignores the budget below. roll-store.sh updates the pods by evicting them.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: lantern, role: store}
  template:
    metadata:
      labels: {app: lantern, role: store}
    spec:
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: lantern, role: store}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: store
          image: lantern-store
          args: [store, --config, /config/lantern.yaml]
          env:
            - name: LANTERN_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: links, containerPort: 7000}
            - {name: peers, containerPort: 7001}
            - {name: ops, containerPort: 7009}
          livenessProbe:
            httpGet: {path: /livez, port: ops}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: ops}
            periodSeconds: 2
          resources:
            requests: {cpu: "4", memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: credentials, mountPath: /credentials}
            - {name: data, mountPath: /data}
      volumes:
        - name: config
          configMap: {name: lantern}
        - name: credentials
          secret: {secretName: lantern-store, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 32Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: store
spec:
  maxUnavailable: 1
  # An unready node may be the one that the others wait for, so it can always be replaced.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: lantern, role: store}
