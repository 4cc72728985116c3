# Servers are 35 ms apart. A third of them fall silent together, the store's leader included, three times. Then a worker is drained.
name: regions
seed: 58
duration: 62s
cluster: {workers: 9, gateways: 3, store_nodes: 3, loops: 1, round_trip: 70ms}
rooms:
  - {name: meetings, count: 24, size: {min: 2, max: 8, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 3s}
faults:
  - {at: 6s, do: pause, target: "placer:any", for: 6s, times: 3, every: 16s}
  - {at: 6s, do: pause, target: "worker:3", for: 6s, times: 3, every: 16s}
  - {at: 6s, do: pause, target: "gateway:any", for: 6s, times: 3, every: 16s}
  - {at: 55s, do: drain, target: "worker:busiest"}
