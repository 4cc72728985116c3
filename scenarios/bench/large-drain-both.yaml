# Three drains of one room of 1,500, with audio and video, behind 35 gateways. For separate machines: docs/scale.md has the layout.
name: large-drain-both
seed: 5
duration: 32s
cluster: {workers: 3, gateways: 35, store_nodes: 3, loops: 4}
rooms:
  - {name: all-hands, count: 1, size: 1500, cameras: 2, talkers: 1, tiles: 1, media: light}
faults:
  - {at: 4s, do: drain, target: "worker:largest-room", restart_after: 1s, times: 3, every: 9s}
