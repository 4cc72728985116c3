# Everybody is 80 ms away and loses 2% of packets each way. Read usable_ratio for each group:
# video is repaired by retransmission, and audio by redundancy. Needs about 2 cores.
name: lossy
seed: 11
duration: 30s
cluster: {workers: 1, gateways: 1, store_nodes: 1}
rooms:
  - {name: steady, count: 8, size: 5, cameras: 3, talkers: 0, tiles: 2, media: hd, network: {loss: 2%, delay: 40ms, jitter: 5ms}}
  - {name: switching, count: 8, size: 5, cameras: 3, talkers: 0, tiles: 2, media: hd, layer_switch_every: 5s, network: {loss: 2%, delay: 40ms, jitter: 5ms}}
  - {name: audio, count: 8, size: 5, talkers: 1, media: audio, network: {loss: 2%, delay: 40ms, jitter: 5ms}}
