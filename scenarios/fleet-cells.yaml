# The rooms and faults of fleet-short.yaml in ten cells. Half of the people come at the top of the hour, at 5,000 a second,
# while one worker is grey and another dies. Last, a zone falls silent during an upgrade. docs/scale.md says how to play it.
name: fleet-cells
seed: 11
duration: 235s
warm_up_rate: 5000
plant: true
cluster: {workers: 300, gateways: 60, store_nodes: 30, loops: 1, cells: true, zones: 3}
rooms:
  - {name: small, count: 13800, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 4370, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 220, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {name: small-rush, count: 16200, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s, joins: {at: 2s, over: 60s}}
  - {name: teams-rush, count: 5130, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s, joins: {at: 2s, over: 60s}}
  - {name: webinars-rush, count: 250, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s, joins: {at: 2s, over: 60s}}
  - {name: all-hands, count: 30, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, joins: {at: 62s, over: 20s}}
faults:
  - {at: 15s, do: stutter, target: "worker:busiest", stop: 250ms, period: 1s, for: 25s}
  - {at: 30s, do: kill, target: "worker:busiest", restart_after: 5s}
  - {at: 64s, do: add, target: worker, count: 12}
  - {at: 100s, do: kill, target: "worker:busiest", restart_after: 5s}
  - {at: 110s, do: pause, target: "worker:largest-room", for: 10s}
  - {at: 125s, do: kill, target: "worker:12", restart_after: 5s}
  - {at: 140s, do: kill, target: "gateway:busiest", restart_after: 5s}
  - {at: 155s, do: kill, target: "store:leader", restart_after: 5s}
  - {at: 155s, do: kill, target: "worker:any", restart_after: 5s}
  - {at: 175s, do: upgrade, target: "worker:50", wave: 25}
  - {at: 205s, do: upgrade, target: "worker:20", wave: 10}
  - {at: 206s, do: pause, target: "worker:zone", for: 15s}
  - {at: 206s, do: pause, target: "gateway:zone", for: 15s}
  - {at: 206s, do: pause, target: "store:zone", for: 15s}
