# One file for every machine of a cluster, at /etc/lantern/lantern.yaml.
# What differs between machines goes in /etc/lantern/machine.env:
#
#   LANTERN_NAME=w1
#   # Workers only. A comment needs a line of its own.
#   LANTERN_ADVERTISE=10.0.1.1:7100
#   LANTERN_MEDIA_ADVERTISE=203.0.113.10
#
# The nodes of a further shard get a copy of this file with their own `peers` and `id`.

log-format: json

# `lantern init` and `lantern recover` read this section too.
store:
  # Once `lantern init` has printed the store's id, put it here:
  # id: ID
  credentials: /etc/lantern/store
  data: /var/lib/lantern
  listen: :7000
  peer-listen: :7001
  ops: :7009
  peers:
    s1: 10.0.0.1:7001
    s2: 10.0.0.2:7001
    s3: 10.0.0.3:7001

worker:
  credentials: /etc/lantern/worker
  # Put the store's id in front of its addresses too, as ID@ADDRESS,ADDRESS,ADDRESS.
  store: &shards
    - 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000
    # Once `lantern shards set` has added a shard, name it here too:
    # - 10.0.4.1:7000,10.0.4.2:7000,10.0.4.3:7000
  listen: :7100
  media: 0.0.0.0:20000
  ops: :7109
  # With relays, as docs/relay.md describes:
  # relay: ["203.0.113.5:3478=10.0.4.1:7301,10.0.4.1:7302"]
  # relay-secret-file: /etc/lantern/relay.secret

gateway:
  credentials: /etc/lantern/gateway
  store: *shards
  listen: :443
  tls-cert: /etc/lantern/tls/tls.crt
  tls-key: /etc/lantern/tls/tls.key
  ops: :7209

# Optional. lantern-relay@N.service gives each of a machine's relays its own --listen and --ops.
relay:
  secret-file: /etc/lantern/relay.secret
  media: :3478

# Optional. See docs/recording.md.
recorder:
  gateway: [https://meet.example.com]
  token-keys: /etc/lantern/recorder/token.keys
  ops: :7409
  # All recorders must share this folder. Or use a bucket:
  storage: /var/lib/lantern-recordings
  # storage: s3://BUCKET/PREFIX
  # s3-endpoint: https://s3.example.com
  # s3-credentials: /etc/lantern/recorder/s3
