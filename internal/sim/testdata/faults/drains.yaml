# A worker is added, one is drained, and the rest are upgraded.
seed: 3
duration: 6s
cluster: {workers: 2, gateways: 1, store_nodes: 1}
rooms:
  - {name: calls, count: 9, size: {min: 2, max: 10, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, resubscribe_every: 5s, churn_every: 40s}
faults:
  - {at: 0s, do: add, target: worker}
  - {at: 2s, do: drain, target: "worker:busiest"}
  - {at: 4s, do: upgrade, target: "worker:all"}
