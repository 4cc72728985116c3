# Every publisher's uplink falls to a quarter.
name: falling-uplink
seed: 1
duration: 20s
cluster: {workers: 1, gateways: 1, store_nodes: 1}
rooms:
  - {name: falling, count: 2, size: 5, cameras: 4, talkers: 1, tiles: 3, media: hd, paced: true, network: {delay: 40ms, uplink: [{rate: 4Mbit}, {at: 5s, rate: 1Mbit}]}}
