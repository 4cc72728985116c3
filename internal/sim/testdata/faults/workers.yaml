# A zombie wakes beside its successor; then a worker dies, and its successor during the takeover.
seed: 1
duration: 11s
cluster: {workers: 3, gateways: 1, store_nodes: 1}
rooms:
  - {name: calls, count: 9, size: {min: 2, max: 10, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, resubscribe_every: 5s, churn_every: 40s}
faults:
  - {at: 1s, do: pause, target: "worker:busiest", for: 2s}
  - {at: 6s, do: kill, target: "worker:busiest", restart_after: 1s}
  - {at: 6s, do: kill, target: "worker:successor"}
