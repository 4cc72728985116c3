duration: 10m
cluster: {workers: 1, gateways: 1, store_nodes: 1}
rooms:
  - {count: 2, size: 4, cameras: 2, talkers: 1, tiles: 2, layer_switch_every: 1s}
faults:
  - {at: 1s, do: kill, target: "worker:all", restart_after: 1s}
  - {at: 9m, do: pause, target: "store:leader", for: 1s}
