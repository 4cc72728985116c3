log-format: json

store:
  # Once `lantern init` has printed this store's id, put it here:
  # id: ID
  credentials: /credentials
  data: /data/store
  listen: :7000
  peer-listen: :7001
  ops: :7009
  peers:
    store-0: store-0.store.lantern-2.svc.cluster.local.:7001
    store-1: store-1.store.lantern-2.svc.cluster.local.:7001
    store-2: store-2.store.lantern-2.svc.cluster.local.:7001
