# The leader dies with a worker and returns with an old disk; then the quorum loses its power.
seed: 4
duration: 16s
cluster: {workers: 2, gateways: 1, store_nodes: 3}
rooms:
  - {name: calls, count: 9, size: {min: 2, max: 10, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, resubscribe_every: 5s, churn_every: 40s}
faults:
  - {at: 1s, do: kill, target: "store:leader", restart_after: 2s, disk: old}
  - {at: 1s, do: kill, target: "worker:busiest", restart_after: 2s}
  - {at: 8s, do: kill, target: "store:majority", restart_after: 3s, power_cut: true}
