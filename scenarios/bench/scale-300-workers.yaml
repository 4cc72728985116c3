# What 300 worker processes cost the store and the gateways, on one machine.
seed: 10
duration: 30s
cluster: {workers: 300, gateways: 4, store_nodes: 3}
rooms:
  - {name: small, count: 1200, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 95%, layer_switch_every: 3s, churn_every: 900s}
faults:
  - {at: 4s, do: kill, target: "worker:busiest", restart_after: 3s, media_ahead: 3s}
  - {at: 10s, do: kill, target: "worker:12", restart_after: 3s}
  - {at: 16s, do: kill, target: "gateway:busiest", restart_after: 3s}
  - {at: 23s, do: upgrade, target: "worker:24", wave: 8}
