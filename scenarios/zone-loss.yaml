# A third of the fleet at once: first out of its clients' reach, and soon after that has healed, silent.
name: zone-loss
seed: 43
duration: 34s
cluster: {workers: 12, gateways: 3, store_nodes: 3, loops: 1}
rooms:
  - {name: meetings, count: 170, size: {min: 2, max: 40, mean: 7}, cameras: 3, talkers: 1, tiles: 2, media: light, layer_switch_every: 3s}
faults:
  - {at: 4s, do: isolate, target: "worker:4", from: clients, for: 6s}
  - {at: 4s, do: pause, target: "gateway:any", for: 6s}
  - {at: 25s, do: pause, target: "worker:4", for: 6s}
  - {at: 25s, do: pause, target: "gateway:any", for: 6s}
