# Every store node and gateway, and half of the workers, stand still for half of the time, while the other workers fail.
name: starved
seed: 7
duration: 50s
cluster: {workers: 4, gateways: 2, store_nodes: 3, loops: 1}
rooms:
  - {count: 12, size: {min: 2, max: 12, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 3s, churn_every: 40s, network: {delay: 40ms, jitter: 2ms, loss: 0.2%}}
faults:
  - {at: 2s, do: steal, target: "store:all", share: 50%, burst: 700ms, for: 37s}
  - {at: 2s, do: steal, target: "gateway:all", share: 50%, burst: 700ms, for: 37s}
  - {at: 2s, do: steal, target: "worker:2", share: 50%, burst: 700ms, for: 37s}
  - {at: 5s, do: kill, target: "worker:busiest", restart_after: 500ms, times: 2, every: 6s}
  - {at: 17s, do: pause, target: "worker:busiest", for: 1s, times: 2, every: 6s}
  - {at: 29s, do: isolate, target: "worker:busiest", for: 2s, times: 2, every: 6s}
