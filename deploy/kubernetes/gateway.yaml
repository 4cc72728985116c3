apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  type: LoadBalancer
  selector: {app: lantern, role: gateway}
  ports:
    - {name: https, port: 443, targetPort: https}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: gateway
spec:
  replicas: 2
  # A gateway that cannot find the store learns so from the first clients that resume on it. The rollout must wait for those.
  minReadySeconds: 30
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: lantern, role: gateway}
  template:
    metadata:
      labels: {app: lantern, role: gateway}
    spec:
      # On SIGTERM the gateway sends its clients to the others. The preStop hook takes 10 s of this.
      terminationGracePeriodSeconds: 40
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: lantern, role: gateway}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: lantern-gateway
          args: [gateway, --config, /config/lantern.yaml]
          env:
            - name: LANTERN_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          lifecycle:
            # Let the load balancer forget this pod, or those clients would come back to it.
            preStop: {sleep: {seconds: 10}}
          ports:
            - {name: https, containerPort: 8443}
            - {name: ops, containerPort: 7209}
          livenessProbe:
            httpGet: {path: /livez, port: ops}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: ops}
            # A Service has no fallback, so one slow answer must not take a gateway out.
            periodSeconds: 1
            failureThreshold: 2
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: credentials, mountPath: /credentials}
            - {name: tls, mountPath: /tls}
      volumes:
        - name: config
          configMap: {name: lantern}
        - name: credentials
          secret: {secretName: lantern-gateway, defaultMode: 0440}
        - name: tls
          secret: {secretName: lantern-tls, defaultMode: 0440}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lantern, role: gateway}
