# Every server is held to about half of the CPU that its calls take. Media suffers, and limits of time are missed.
# No worker may be failed, and no safety promise break. It needs about 16 cores.
name: starved
seed: 57
duration: 24s
cluster: {workers: 4, gateways: 3, store_nodes: 3, loops: 2, tls: true}
rooms:
  - {name: small, count: 600, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 60%, layer_switch_every: 3s, churn_every: 60s}
  - {name: teams, count: 150, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 80%, layer_switch_every: 3s, churn_every: 60s}
faults:
  - {at: 4s, do: throttle, target: "worker:all", to: 40%, for: 14s}
  - {at: 4s, do: throttle, target: "gateway:all", to: 50%, for: 14s}
  - {at: 4s, do: throttle, target: "store:all", to: 50%, for: 14s}
