# Optional: add it to kustomization.yaml. docs/recording.md says which secret to make first.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: recorder
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: lantern, role: recorder}
  template:
    metadata:
      labels: {app: lantern, role: recorder}
    spec:
      # On SIGTERM the recorder stores what it holds, and leaves its recordings to the others.
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: lantern, role: recorder}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: recorder
          image: lantern-recorder
          args: [recorder, --config, /config/lantern.yaml]
          env:
            - name: LANTERN_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # What the storage cannot take waits here, through restarts of the container.
            - {name: XDG_CACHE_HOME, value: /tmp}
          ports:
            - {name: ops, containerPort: 7409}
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
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          configMap: {name: lantern}
        - name: credentials
          secret: {secretName: lantern-recorder, defaultMode: 0440}
        # An MP4 file is made here before it is stored.
        - name: tmp
          emptyDir: {}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: recorder
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lantern, role: recorder}
