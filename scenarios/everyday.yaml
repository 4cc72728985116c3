# What ordinary meetings bring, with no failure: Wi-Fi that drops out, thin uplinks, shared screens,
# cameras that come on late, and a hypervisor that takes 5% of the workers' time. Needs about 4 cores.
name: everyday
seed: 31
duration: 30s
cluster: {workers: 2, gateways: 2, store_nodes: 3}
rooms:
  - &room {name: wifi, count: 8, size: 5, cameras: 4, talkers: 1, tiles: 3, media: hd, paced: true, layer_switch_every: 5s, network: {delay: 40ms, jitter: 2ms, loss: 1%, loss_burst: 60ms}}
  - {<<: *room, name: thin-uplinks, network: {delay: 40ms, uplink: [{rate: 4Mbit}, {at: 5s, rate: 1Mbit}]}}
  - {<<: *room, name: presentations, screens: 1, network: {delay: 40ms}}
  - {<<: *room, name: late-cameras, cameras_on: {at: 2s, over: 10s}, network: {delay: 40ms}}
faults:
  - {at: 18s, do: steal, target: "worker:all", share: 5%, burst: 20ms, for: 7s}
