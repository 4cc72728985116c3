# Downlinks fall from 5 to 1 Mbit/s and come back. The second group shows what the
# first would get with no fall. Needs about 2 cores.
name: falling-downlink
seed: 12
duration: 30s
cluster: {workers: 1, gateways: 1, store_nodes: 1}
rooms:
  - name: falling
    count: 8
    size: 4
    cameras: 4
    talkers: 2
    tiles: 3
    media: hd
    network: {delay: 40ms, jitter: 5ms, downlink: [{rate: 5Mbit}, {at: 5s, rate: 1Mbit}, {at: 15s, rate: 5Mbit}]}
  - {name: level, count: 8, size: 4, cameras: 4, talkers: 2, tiles: 3, media: hd, network: {delay: 40ms, jitter: 5ms, downlink: 5Mbit}}
