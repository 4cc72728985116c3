# One cell whose people double, from 60,000 to 120,000, while a worker is killed every 20 s. For separate machines.
name: limit-people
seed: 31
duration: 110s
warm_up_rate: 3000
cluster: {workers: 30, gateways: 9, store_nodes: 3, loops: 1, cells: true, zones: 3, capacity: 6000}
rooms:
  - &small {name: small, count: 3300, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s}
  - &teams {name: teams, count: 1030, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - &webinars {name: webinars, count: 50, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {<<: *small, name: more-small, joins: {at: 10s, over: 80s}}
  - {<<: *teams, name: more-teams, joins: {at: 10s, over: 80s}}
  - {<<: *webinars, name: more-webinars, joins: {at: 10s, over: 80s}}
faults:
  - {at: 3s, do: kill, target: "worker:busiest", restart_after: 3s, times: 6, every: 20s}
