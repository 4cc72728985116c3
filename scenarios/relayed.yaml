# Every client goes through two relays that share an address, while workers and relays fail and are upgraded.
name: relayed
seed: 39
duration: 44s
cluster: {workers: 3, gateways: 2, store_nodes: 3, relays: 2}
rooms:
  - {name: small, count: 12, size: {min: 2, max: 12, mean: 4}, cameras: 4, talkers: 1, tiles: 3, media: light, layer_switch_every: 3s}
  - {name: teams, count: 2, size: 20, cameras: "35%", talkers: 2, tiles: 4, media: light, resubscribe_every: 20s, churn_every: 60s}
faults:
  - {at: 3s, do: kill, target: "worker:busiest", restart_after: 1s}
  - {at: 9s, do: pause, target: "worker:busiest", for: 2s}
  - {at: 16s, do: drain, target: "worker:busiest", restart_after: 0s}
  - {at: 22s, do: kill, target: "relay:any", restart_after: 1s}
  - {at: 28s, do: upgrade, target: "relay:all"}
  - {at: 37s, do: kill, target: "gateway:busiest", restart_after: 1s}
