# 2780. A finding of the full audit whose text was lost

This is open, and has no marked test. All runs were on 32 cores, two or three audits at a time. `bin/audit --growth` passed, with and without `--hosts`.

At a4b3f754, seed 19447950 was broken about 315 s in. The output was cut off, so we know only the time. A storm had just restarted all store nodes and three workers, and the next play killed a worker while every gateway was paused.

Six imitations of that sequence with 40 people passed. Two more runs of the seed broke nothing, but their host was starved, and both were void for two bystanders' gaps of 216 to 227 ms. The next step is to play the seed on a quiet machine, and keep its record.
