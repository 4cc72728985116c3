# A third of fleet.yaml, with real media for about a twentieth of the people. Needs many machines.
name: fleet-third
seed: 10
duration: 85s
cluster: {workers: 100, gateways: 16, store_nodes: 3, loops: 2}
rooms:
  - {name: small, count: 10000, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 85%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 3167, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 98%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 157, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {name: all-hands, count: 10, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, joins: {at: 2s, over: 12s}}
faults:
  - {at: 20s, do: kill, target: "worker:busiest", restart_after: 5s}
  - {at: 28s, do: pause, target: "worker:largest-room", for: 5s}
  - {at: 36s, do: kill, target: "worker:12", restart_after: 5s}
  - {at: 46s, do: kill, target: "gateway:busiest", restart_after: 5s}
  - {at: 57s, do: kill, target: "store:leader", restart_after: 5s}
  - {at: 57s, do: kill, target: "worker:any", restart_after: 5s}
  - {at: 70s, do: upgrade, target: "worker:16", wave: 8}
