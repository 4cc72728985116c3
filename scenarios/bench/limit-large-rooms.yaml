# Four rooms of 1,500 in which everybody has media, beside small rooms. They are drained, killed and frozen. Needs 32 cores.
name: limit-large-rooms
seed: 35
duration: 60s
cluster: {workers: 6, gateways: 3, store_nodes: 3, loops: 4, zones: 3, capacity: 4000}
rooms:
  - &room {name: small, count: 100, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, layer_switch_every: 3s, network: {delay: 40ms, jitter: 2ms}}
  - {<<: *room, name: all-hands, count: 4, size: 1500, tiles: 2}
faults:
  - {at: 6s, do: drain, target: "worker:largest-room", restart_after: 1s}
  - {at: 18s, do: kill, target: "worker:largest-room", restart_after: 2s}
  - {at: 30s, do: pause, target: "worker:largest-room", for: 5s}
  - {at: 46s, do: pause, target: "worker:zone", for: 6s}
  - {at: 46s, do: pause, target: "gateway:zone", for: 6s}
