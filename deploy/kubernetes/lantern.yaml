# The store's names are fully qualified and end in a dot. A short name with no record in
# the cluster would be asked of public DNS, where .store is a real domain. Change them if
# your namespace or cluster domain differs.

log-format: json

# `lantern init` and `lantern recover` read this section too.
store:
  # Once `lantern init` has printed the store's id, put it here:
  # id: ID
  credentials: /credentials
  data: /data/store
  listen: :7000
  peer-listen: :7001
  ops: :7009
  peers:
    store-0: store-0.store.lantern.svc.cluster.local.:7001
    store-1: store-1.store.lantern.svc.cluster.local.:7001
    store-2: store-2.store.lantern.svc.cluster.local.:7001

worker:
  credentials: /credentials
  # Put the store's id in front of its addresses too, as ID@ADDRESS,ADDRESS,ADDRESS.
  store: &shards
    - store-0.store.lantern.svc.cluster.local.:7000,store-1.store.lantern.svc.cluster.local.:7000,store-2.store.lantern.svc.cluster.local.:7000
    # Once ../kubernetes-shard has been added, name it here too.
  media: :20000

gateway:
  credentials: /credentials
  store: *shards
  listen: :8443
  tls-cert: /tls/tls.crt
  tls-key: /tls/tls.key
  ops: :7209

# For recorder.yaml.
recorder:
  gateway: [https://meet.example.com]
  token-keys: /credentials/token.keys
  storage: s3://meetings/recordings
  s3-endpoint: https://s3.example.com
  s3-credentials: /credentials/s3
  # One for each core that the pod asks for.
  capacity: 4
  ops: :7409
