# One room for each kind of everyday trouble, and then stolen CPU.
seed: 12
duration: 5s
cluster: {workers: 1, gateways: 1, store_nodes: 1}
rooms:
  - &room {name: screen, size: 3, screens: 1, talkers: 1, tiles: 1, media: hd, paced: true, network: {delay: 40ms}}
  - {<<: *room, name: late-cameras, screens: 0, cameras: 2, cameras_on: {at: 200ms, over: 500ms}}
  - {<<: *room, name: thin-uplink, screens: 0, size: 2, cameras: 2, network: {delay: 40ms, uplink: 300kbit}}
  - {<<: *room, name: wifi, screens: 0, cameras: 2, network: {delay: 40ms, loss: 5%, loss_burst: 40ms}}
faults:
  - {at: 3s, do: steal, target: "worker:all", share: 20%, burst: 15ms, for: 2s}
