# Three drains of one room of 1,500, with video only. For separate machines: docs/scale.md has the layout.
name: large-drain-video
seed: 5
duration: 32s
cluster: {workers: 3, gateways: 3, store_nodes: 3, loops: 4}
rooms:
  - {name: all-hands, count: 1, size: 1500, cameras: 2, talkers: 0, tiles: 1, media: light}
faults:
  - {at: 4s, do: drain, target: "worker:largest-room", restart_after: 1s, times: 3, every: 9s}
