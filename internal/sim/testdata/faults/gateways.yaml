# Gateways are killed, drained, and paused together with a worker.
seed: 5
duration: 12s
cluster: {workers: 2, gateways: 2, store_nodes: 1}
rooms:
  - {name: calls, count: 9, size: {min: 2, max: 10, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, resubscribe_every: 5s, churn_every: 40s}
faults:
  - {at: 1s, do: kill, target: "gateway:busiest", restart_after: 1s}
  - {at: 4s, do: drain, target: "gateway:busiest", restart_after: 0s}
  - {at: 8s, do: pause, target: "gateway:busiest", for: 3s}
  - {at: 8s, do: kill, target: "worker:busiest"}
