# Nearly 20,000 people on one gateway, which is killed. The other seven are down while they arrive. Needs many machines.
name: fleet-gateway
seed: 10
duration: 70s
cluster: {workers: 10, gateways: 8, store_nodes: 3, loops: 2}
rooms:
  - {name: small, count: 1000, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 70%, layer_switch_every: 3s, churn_every: 900s, joins: {at: 2s, over: 45s}}
  - {name: teams, count: 300, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 90%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s, joins: {at: 2s, over: 45s}}
  - {name: webinars, count: 15, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s, joins: {at: 2s, over: 45s}}
  - {name: all-hands, count: 1, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, joins: {at: 2s, over: 45s}}
faults:
  - {at: 0s, do: kill, target: "gateway:7", restart_after: 48s}
  - {at: 60s, do: kill, target: "gateway:busiest"}
