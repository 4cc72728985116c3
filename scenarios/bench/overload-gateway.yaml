# Gateways short of CPU. `make bench-overload` plays it at several shares, for the chart in journal/overload-figures.md.
name: overload-gateway
seed: 41
duration: 19s
cluster: {workers: 3, gateways: 2, store_nodes: 3, tls: true}
rooms:
  - {name: meetings, count: 600, size: {min: 2, max: 60, mean: 9}, cameras: 3, talkers: 1, tiles: 2, media: light, without_media: 90%, layer_switch_every: 1s, churn_every: 300s}
faults:
  - {at: 4s, do: throttle, target: "gateway:all", to: 50%, for: 10s}
