# Two rooms swell until one loop cannot send their chosen layers, so it sheds. Needs about 3 cores.
name: overload
seed: 3
duration: 25s
cluster: {workers: 1, gateways: 1, store_nodes: 1, loops: 1}
rooms:
  - {name: first, count: 4, size: 25, cameras: 6, talkers: 1, tiles: 6, media: hd}
  - {name: swell, count: 2, size: 90, cameras: 9, talkers: 1, tiles: 9, media: hd, joins: {at: 1s, over: 5s}}
  - {name: voices, count: 4, size: 5, talkers: 1, media: audio}
