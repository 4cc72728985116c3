# A little of everything, for servers that run under the race detector.
seed: 7
duration: 14s
cluster: {workers: 3, gateways: 2, store_nodes: 3, loops: 2, tls: true, balancer: true}
rooms:
  - {name: calls, count: 4, size: {min: 2, max: 6, mean: 3}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, resubscribe_every: 3s, churn_every: 10s}
  - {name: chat, count: 1, size: 52, talkers: 1, media: none, attributes: 64, messages: {senders: 2, per_s: 5, bytes: 500}, stalled_readers: 5%}
  - {name: webinar, count: 1, size: 50, cameras: 1, tiles: 1, media: {kbit: 24}}
faults:
  - {at: 1s, do: drain, target: "worker:largest-room", restart_after: 0s}
  - {at: 4s, do: pause, target: "worker:busiest", for: 2s}
  - {at: 7s, do: kill, target: "store:leader", restart_after: 1s, disk: empty}
  - {at: 7s, do: kill, target: "worker:busiest", restart_after: 1s}
  - {at: 10s, do: drain, target: "gateway:busiest", restart_after: 0s}
