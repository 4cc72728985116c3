# One cell that meets its faults in pairs. For separate machines.
name: limit-two-faults
seed: 33
duration: 125s
warm_up_rate: 3000
cluster: {workers: 30, gateways: 6, store_nodes: 3, loops: 1, cells: true, zones: 3}
rooms:
  - {name: small, count: 3000, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 950, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 47, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {name: all-hands, count: 3, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s}
faults:
  # A worker, and then the one that took its rooms.
  - {at: 8s, do: kill, target: "worker:largest-room", restart_after: 5s}
  - {at: 8300ms, do: pause, target: "worker:successor", for: 5s}
  # A worker and the store's leader freeze together.
  - {at: 24s, do: pause, target: "worker:largest-room", for: 6s}
  - {at: 24s, do: pause, target: "store:leader", for: 6s}
  # A worker freezes while its people's gateway is lost.
  - {at: 40s, do: kill, target: "gateway:largest-room", restart_after: 5s}
  - {at: 40200ms, do: pause, target: "worker:largest-room", for: 6s}
  # A worker is killed while it drains.
  - {at: 56s, do: drain, target: "worker:largest-room", restart_after: 3s}
  - {at: 57s, do: kill, target: "worker:largest-room", restart_after: 3s}
  # The leader's zone freezes, and then a worker of another zone is killed.
  - {at: 72s, do: pause, target: "worker:leaders-zone", for: 15s}
  - {at: 72s, do: pause, target: "gateway:leaders-zone", for: 15s}
  - {at: 72s, do: pause, target: "store:leaders-zone", for: 15s}
  - {at: 74s, do: kill, target: "worker:busiest", restart_after: 5s}
  # A zone is killed outright.
  - {at: 104s, do: kill, target: "worker:zone", restart_after: 10s}
  - {at: 104s, do: kill, target: "gateway:zone", restart_after: 10s}
  - {at: 104s, do: kill, target: "store:zone", restart_after: 10s}
