# A worker loses the store, another its clients, and a third every server.
seed: 2
duration: 14s
cluster: {workers: 3, gateways: 2, store_nodes: 1}
rooms:
  - {name: calls, count: 9, size: {min: 2, max: 10, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, resubscribe_every: 5s, churn_every: 40s}
faults:
  - {at: 1s, do: isolate, target: "worker:busiest", from: store, for: 2s}
  - {at: 5s, do: isolate, target: "worker:busiest", from: clients, for: 3s}
  - {at: 10s, do: isolate, target: "worker:busiest", for: 2s}
