# The job fails until the store has been founded and every worker and gateway reaches it. It is safe to repeat.
apiVersion: batch/v1
kind: Job
metadata:
  name: add-shard
spec:
  backoffLimit: 20
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: add-shard
          image: lantern-admin
          args:
            - shards
            - set
            - --credentials=/admin
            - --store=store-0.store.lantern.svc.cluster.local.:7000,store-1.store.lantern.svc.cluster.local.:7000,store-2.store.lantern.svc.cluster.local.:7000
            - --store=store-0.store.lantern-2.svc.cluster.local.:7000,store-1.store.lantern-2.svc.cluster.local.:7000,store-2.store.lantern-2.svc.cluster.local.:7000
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: admin, mountPath: /admin}
      volumes:
        - name: admin
          secret: {secretName: lantern-admin, defaultMode: 0440}
