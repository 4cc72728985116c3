log-format: json

store:
  credentials: /credentials
  data: /data/store
  listen: :7000
  peer-listen: :7001
  ops: :7009
  peers:
    store-0: store-0.store:7001
    store-1: store-1.store:7001
    store-2: store-2.store:7001
  found: true

worker:
  credentials: /credentials
  store: &shards
    - store-0.store:7000,store-1.store:7000,store-2.store:7000
  media: 0.0.0.0:20000

gateway:
  credentials: /credentials
  store: *shards
  listen: :8443
  tls-cert: /tls/tls.crt
  tls-key: /tls/tls.key
  ops: :7209
