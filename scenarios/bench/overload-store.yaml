# Store nodes short of CPU. `make bench-overload` plays it at several shares, for the chart in journal/overload-figures.md.
name: overload-store
seed: 43
duration: 19s
cluster: {workers: 12, gateways: 3, store_nodes: 3, loops: 1}
rooms:
  - {name: pairs, count: 2000, size: 2, cameras: 2, tiles: 1, media: light, without_media: 97%, layer_switch_every: 150ms}
faults:
  - {at: 4s, do: throttle, target: "store:all", to: 50%, for: 10s}
