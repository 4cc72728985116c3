# Kills, pauses and drains of the worker that holds a room of 1,500. Needs about 14 cores.
name: recovery-all-hands
seed: 1
duration: 182s
cluster: {workers: 2, gateways: 2, store_nodes: 3, loops: 8}
rooms:
  - {name: meetings, count: 200, size: {min: 2, max: 80, mean: 9}, cameras: 4, talkers: 1, tiles: 3, media: light, layer_switch_every: 3s}
  - {name: all-hands, count: 1, size: 1500, cameras: 4, talkers: 1, tiles: 3, media: light, layer_switch_every: 3s}
faults:
  - {at: 2s, do: kill, target: "worker:largest-room", restart_after: 500ms, times: 10, every: 6s}
  - {at: 62s, do: pause, target: "worker:largest-room", for: 1s, times: 10, every: 6s}
  - {at: 122s, do: drain, target: "worker:largest-room", restart_after: 100ms, times: 10, every: 6s}
