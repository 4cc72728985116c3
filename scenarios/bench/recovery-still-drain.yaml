# Drains of rooms in which nobody joins or switches, so that any keyframe is the drain's. Needs about 14 cores.
name: recovery-still-drain
seed: 1
duration: 62s
cluster: {workers: 2, gateways: 2, store_nodes: 3, loops: 8}
rooms:
  - {name: teams, count: 21, size: {min: 10, max: 150, mean: 28}, cameras: "35%", talkers: 1, tiles: 3, media: hd}
  - {name: all-hands, count: 1, size: 1500, cameras: 4, talkers: 1, tiles: 3, media: light}
faults:
  - {at: 2s, do: drain, target: "worker:largest-room", restart_after: 100ms, times: 10, every: 6s}
