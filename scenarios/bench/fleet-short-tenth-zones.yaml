# The people of fleet-short-tenth.yaml, with faults that the operator makes. Hosts 0 to 19 play the clients. Three zones follow,
# each with one host for the store, four for gateways and ten for workers. In measured time, and each within 10 s either way:
#   at 35 s, cut the third zone off from all other hosts for 15 s;
#   at 80 s, cut the second zone's power, and start its hosts again;
#   at 120 s, do the same to all three store hosts.
name: fleet-short-tenth-zones
seed: 11
duration: 150s
cluster: {workers: 30, gateways: 12, store_nodes: 3, loops: 1}
rooms:
  - {name: small, count: 3000, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 950, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 47, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {name: all-hands, count: 3, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, joins: {at: 2s, over: 20s}}
faults:
  - {at: 25s, do: lose, target: store, host: 50}
  - {at: 25s, do: lose, target: gateway, host: 51}
  - {at: 25s, do: lose, target: gateway, host: 52}
  - {at: 25s, do: lose, target: gateway, host: 53}
  - {at: 25s, do: lose, target: gateway, host: 54}
  - {at: 25s, do: lose, target: worker, host: 55}
  - {at: 25s, do: lose, target: worker, host: 56}
  - {at: 25s, do: lose, target: worker, host: 57}
  - {at: 25s, do: lose, target: worker, host: 58}
  - {at: 25s, do: lose, target: worker, host: 59}
  - {at: 25s, do: lose, target: worker, host: 60}
  - {at: 25s, do: lose, target: worker, host: 61}
  - {at: 25s, do: lose, target: worker, host: 62}
  - {at: 25s, do: lose, target: worker, host: 63}
  - {at: 25s, do: lose, target: worker, host: 64}
  - {at: 70s, do: lose, target: store, host: 35}
  - {at: 70s, do: lose, target: gateway, host: 36}
  - {at: 70s, do: lose, target: gateway, host: 37}
  - {at: 70s, do: lose, target: gateway, host: 38}
  - {at: 70s, do: lose, target: gateway, host: 39}
  - {at: 70s, do: lose, target: worker, host: 40}
  - {at: 70s, do: lose, target: worker, host: 41}
  - {at: 70s, do: lose, target: worker, host: 42}
  - {at: 70s, do: lose, target: worker, host: 43}
  - {at: 70s, do: lose, target: worker, host: 44}
  - {at: 70s, do: lose, target: worker, host: 45}
  - {at: 70s, do: lose, target: worker, host: 46}
  - {at: 70s, do: lose, target: worker, host: 47}
  - {at: 70s, do: lose, target: worker, host: 48}
  - {at: 70s, do: lose, target: worker, host: 49}
  - {at: 110s, do: lose, target: store, host: 20}
  - {at: 110s, do: lose, target: store, host: 35}
  - {at: 110s, do: lose, target: store, host: 50}
