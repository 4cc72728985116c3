# Pauses that may end in a verdict, and are too short for the worker to notice by itself. It wakes and sends on.
seed: 9
duration: 9s
cluster: {workers: 3, gateways: 1, store_nodes: 1}
rooms:
  - {name: calls, count: 9, size: {min: 2, max: 10, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s}
faults:
  - {at: 1s, do: pause, target: "worker:busiest", for: 90ms}
  - {at: 3500ms, do: pause, target: "worker:busiest", for: 130ms}
  - {at: 6s, do: pause, target: "worker:busiest", for: 200ms}
  - {at: 8500ms, do: pause, target: "worker:busiest", for: 290ms}
