# A lone worker short of CPU until the end, since frames are counted over the whole run.
# `make bench-overload` plays it at several shares, for the chart in journal/overload-figures.md.
name: overload-worker
seed: 42
duration: 19s
cluster: {workers: 1, gateways: 1, store_nodes: 1, loops: 1}
rooms:
  - {name: meetings, count: 16, size: 15, cameras: 6, talkers: 1, tiles: 5, media: hd, layer_switch_every: 3s}
faults:
  - {at: 4s, do: throttle, target: "worker:all", to: 50%, for: 15s}
