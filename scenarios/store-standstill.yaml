# Store nodes stand still for 200 ms, and then the leader has a third of the CPU that it needs. No worker may be blamed.
name: store-standstill
seed: 5
duration: 40s
cluster: {workers: 20, gateways: 4, store_nodes: 3, loops: 1}
rooms:
  - {name: pairs, count: 1000, size: 2, cameras: 2, tiles: 1, media: light, without_media: 95%, layer_switch_every: 200ms}
faults:
  - {at: 7s, do: pause, target: "store:leader", for: 200ms, times: 8, every: 2s}
  - {at: 24s, do: pause, target: "store:all", for: 200ms, times: 2, every: 2s}
  - {at: 30s, do: throttle, target: "store:leader", to: 30%, for: 6s}
