# Gateways with 12,000 people get 1.33, 2 and 4 times what they can take, for 15 s each, and then stop for 2 s.
# The third has everybody dial again, which is more than a generator on 14 cores keeps up with.
name: gateway-surges
seed: 41
duration: 85s
cluster: {workers: 3, gateways: 2, store_nodes: 3, tls: true, cores: {gateway: 1}}
rooms:
  - {name: meetings, count: 1340, size: {min: 2, max: 60, mean: 9}, cameras: 3, talkers: 1, tiles: 2, media: light, without_media: 92%, layer_switch_every: 3s, churn_every: 300s}
faults:
  - {at: 6s, do: throttle, target: "gateway:all", to: 75%, for: 15s}
  - {at: 29s, do: throttle, target: "gateway:all", to: 50%, for: 15s}
  - {at: 52s, do: throttle, target: "gateway:all", to: 25%, for: 15s}
  - {at: 76s, do: pause, target: "gateway:all", for: 2s}
