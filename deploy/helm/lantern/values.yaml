# docs/deploy.md says which secrets to make first.

image:
  repository: registry.example.com/lantern
  pullSecrets: []

clusterDomain: cluster.local
logLevel: info

# Each role has its own tag, so that an upgrade takes them in turn: store, gateway, worker.
# `flags` adds to the role's section of the configuration file, and a change restarts that role alone.

store:
  # After a change to the store, run deploy/kubernetes/roll-store.sh.
  tag: v0.1.0
  replicas: 3
  # The store's id, in quotes: 16 hexadecimal digits, as `lantern status` shows them. With it, no pod belongs to any other
  # store. Without it, a new store gets a random id, and workers and gateways keep to the store that they find at start.
  id: ""
  # `helm install` runs `lantern init` once, as a Job. Turn this off after the first time if you apply the output of `helm template`.
  init: true
  # How many nodes are named in --peers, or 0 for as many as replicas. To go from 3 to 5
  # or back, change this and run roll-store.sh, and then change replicas.
  peers: 0
  # Each shard is a release in a namespace of its own: see "Add a shard" in docs/deploy.md. Write each as ADDRESS,ADDRESS,ADDRESS, with ID@ in front if you like.
  # A release with earlierShards has only a store, which its installation adds to the cluster that has those shards.
  earlierShards: []
  # For the first release, once others have been added. Its workers and gateways then start with the whole list.
  laterShards: []
  flags: {}
  storage: 32Gi
  # Empty for the cluster's default.
  storageClass: ""
  resources:
    requests: {cpu: "4", memory: 8Gi}
  nodeSelector: {}
  tolerations: []

gateway:
  tag: v0.1.0
  replicas: 2
  flags: {}
  # Empty if the load balancer ends TLS.
  tlsSecret: lantern-tls
  service:
    type: LoadBalancer
    port: 443
    annotations: {}
  turn:
    urls: []
    # A secret whose key `secret` holds coturn's static-auth-secret.
    secret: ""
  resources:
    requests: {cpu: "2", memory: 2Gi}
  nodeSelector: {}
  tolerations: []

worker:
  tag: v0.1.0
  # An update needs a spare node, and goes faster with up to 8% of them.
  replicas: 3
  # This needs KEDA and monitoring.enabled, and makes replicas the minimum. See docs/autoscaling.md.
  autoscaling:
    # The URL of a Prometheus server that scrapes the store. Empty for no autoscaling.
    prometheus: ""
    maxReplicas: 300
  flags: {}
  # Clients must reach a node at its own address, on this UDP port.
  mediaPort: 20000
  webhook:
    url: ""
    # A secret whose key `secret` signs the webhooks.
    secret: ""
  resources:
    requests: {cpu: "4", memory: 4Gi}
  nodeSelector: {lantern/worker: "true"}
  tolerations: []

# With several shards, give each a cell of its own workers and gateways: one entry for each, in their order. See docs/scale.md.
# Cell N's gateways have the service gateway-N. The service `gateway` leads to all, and the replicas above, which serve every shard, may then be 0.
# - {workers: 30, gateways: 6}
# - workers: 30
#   gateways: 6
#   # Where the shard's release is. Autoscaling needs it for all but the first.
#   namespace: lantern-2
#   # These try a release in one cell first.
#   workerTag: v0.2.0
#   gatewayTag: v0.2.0
cells: []

# Relays serve WHIP, WHEP and networks without UDP. See docs/relay.md.
relay:
  tag: v0.1.0
  # 0 for none. With two or more, the crash or upgrade of one ends no stream.
  replicas: 0
  # The IP addresses of the relays' load balancer, which clients are told. Reserve them first.
  addresses: []
  # Send all media through the relays. Workers then need no public address, and no host networking.
  only: false
  flags: {}
  service:
    # For both UDP and TCP.
    port: 3478
    annotations: {}
  turn:
    # With a name that leads to the addresses, the relays also serve TURN over TLS, on port 443. That needs gateway.turn.secret.
    host: ""
    tlsSecret: lantern-relay-tls
  resources:
    requests: {cpu: "2", memory: 1Gi}
  nodeSelector: {}
  tolerations: []

# Recorders record meetings, and stream them out. See docs/recording.md.
recorder:
  # The image that has ffmpeg.
  repository: registry.example.com/lantern-recorder
  tag: v0.1.0
  # 0 for none. With two or more, one takes over from another.
  replicas: 0
  # The gateways' URL, under a name that their certificate has.
  gateway: ""
  # Give either a bucket, whose key is `s3` in the secret lantern-recorder, or a claim.
  bucket:
    # s3://BUCKET/PREFIX
    url: ""
    endpoint: ""
  # A PersistentVolumeClaim that all recorders can write to.
  claim: ""
  # One recording for each core that a pod asks for.
  flags: {capacity: 4}
  resources:
    requests: {cpu: "4", memory: 4Gi}
  nodeSelector: {}
  tolerations: []

# Backups of saved rooms and removals. They need the secrets lantern-admin and lantern-backup. See docs/backups.md.
backup:
  # As for cron, such as "17 * * * *". Empty for none.
  schedule: ""
  # The gateways' URL, under a name that their certificate has.
  gateway: ""
  bucket:
    # s3://BUCKET/PREFIX
    url: ""
    endpoint: ""

monitoring:
  # Adds a PodMonitor and the alerts, for the Prometheus operator.
  enabled: false
  labels: {}
