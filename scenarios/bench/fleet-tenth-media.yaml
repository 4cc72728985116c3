# A tenth of fleet.yaml in which everyone on a worker that is hit has media. Needs many machines. The workers
# are a third of their usual size, and large rooms have only audio, so that none sends much over 100,000 packets a second.
name: fleet-tenth-media
seed: 10
duration: 60s
cluster: {workers: 90, gateways: 16, store_nodes: 3, loops: 2}
rooms:
  - {name: small, count: 3000, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 90%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 950, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 95%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 47, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: audio, without_media: 100%, layer_switch_every: 3s, churn_every: 600s}
  - {name: all-hands, count: 3, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: audio, without_media: 100%, layer_switch_every: 3s, joins: {at: 2s, over: 12s}}
faults:
  - {at: 25s, do: kill, target: "worker:busiest", restart_after: 5s, media_ahead: 5s}
  - {at: 37s, do: pause, target: "worker:any", for: 5s, media_ahead: 5s}
  - {at: 50s, do: kill, target: "store:leader", restart_after: 5s}
  - {at: 50s, do: kill, target: "worker:any", restart_after: 5s, media_ahead: 5s}
