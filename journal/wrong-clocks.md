# Wrong clocks in the seeded simulation

## The problem

Every process of the seeded simulation read one clock, so no schedule could show a decision that depends on two. Bugs 1900, 1901 and 2200 were all found on real processes, one setting at a time.

## What is played

`TestRandomSchedulesOfWrongClocks` plays the random meetings with one kind of wall clock wrong by up to 10 s either way: each worker's, each gateway's, or the shard's.
Workers' and gateways' clocks step to a new error every 3 s. The shard's keeps the error that it was founded with, as a real one does.
Half of the lapses have one page sign its token just before a removal and join after it, and another sign up to 6 s later.

The checker already held that no token from before a removal gets in. It now also holds, in all random meetings, that none from over 1.05 s after it is barred. The manual allows for that second.

| Option | Why not |
| --- | --- |
| All three kinds wrong at once | A room takes the middle of three clocks for the time of day. With two wrong the same way, nothing tells it what the app's clock says |
| Step the time that the pure packages are given | Real timers read the monotonic clock, so this would play faults that cannot happen |
| Let a gateway's error move tokens' expiry | An expiry is meant to go by the gateway's own clock, and the checker's rules about it would have had to be eased |

## Results

600 seeds passed, with 18,272 steps of clocks and 2,348 barred tokens, so this found no new bug. Each of three mutants, which trust the shard, the gateway or the worker alone, breaks P1 within the default 24 seeds.

## What it does not reach

The schedules have one shard and no moves, and the app's calls are dated by a model, and not by `gateway/admin`. So bugs 1901 and 2200 rest on their own tests.
The checker allows a second, so it missed [bug 2300](bugs/2300-a-slightly-fast-shard-barred-new-tokens.md). By reading, a worker that is fast by under a second still bars a new token for as long, as the manual says.
