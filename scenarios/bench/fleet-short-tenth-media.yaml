# The people of fleet-short-tenth.yaml, with as much media as machines can carry that pass about 100,000 packets a second each.
# Everybody on a worker that is hit has media. So have 15% of the small rooms and the teams on every other worker, and thus on each successor.
# Only small rooms have video, and workers are half their usual size. Give each pair of them a machine of 4 cores.
name: fleet-short-tenth-media
seed: 11
duration: 90s
cluster: {workers: 60, gateways: 11, store_nodes: 3, loops: 2}
rooms:
  - {name: small, count: 3000, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 85%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 950, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: audio, without_media: 85%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 47, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: audio, without_media: 100%, layer_switch_every: 3s, churn_every: 600s}
  - {name: all-hands, count: 3, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: audio, without_media: 100%, layer_switch_every: 3s, joins: {at: 2s, over: 20s}}
faults:
  - {at: 32s, do: kill, target: "worker:any", restart_after: 5s, media_ahead: 6s}
  - {at: 48s, do: pause, target: "worker:any", for: 5s, media_ahead: 6s}
  - {at: 64s, do: drain, target: "worker:any", restart_after: 1s, media_ahead: 6s}
  - {at: 80s, do: drain, target: "worker:largest-room", restart_after: 1s, media_ahead: 6s}
