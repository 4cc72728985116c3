# Three regions are 12 ms apart. Each falls silent in turn, with the store's leader.
name: regions-loss
seed: 58
duration: 47s
cluster: {workers: 9, gateways: 3, store_nodes: 3, zones: 3, loops: 1, round_trip: 24ms}
rooms:
  - {name: meetings, count: 24, size: {min: 2, max: 8, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 3s}
faults:
  - {at: 6s, do: pause, target: "store:leaders-zone", for: 6s, times: 2, every: 16s}
  - {at: 6s, do: pause, target: "worker:leaders-zone", for: 6s, times: 2, every: 16s}
  - {at: 6s, do: pause, target: "gateway:leaders-zone", for: 6s, times: 2, every: 16s}
  # The lead may never reach the third region. Store nodes are alike and equally far from all, so the leader stands in for its node.
  - {at: 38s, do: pause, target: "placer:any", for: 6s}
  - {at: 38s, do: pause, target: "worker:zone", for: 6s}
  - {at: 38s, do: pause, target: "gateway:zone", for: 6s}
