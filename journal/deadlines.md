# Drains with a deadline, and piles of rooms

## A worker that will be killed

A drain's pace knew no deadline. With 1,200 rooms and 4 s of grace, 579 rooms were still on the worker when it was killed, and paid for a crash.

| Option | Verdict |
| --- | --- |
| Drain every stopping worker at full speed | The pace keeps a drain under 200 ms, and most stops have no deadline |
| Work out one pace at the signal | It goes wrong when several workers share the destinations and the shard's own pace |
| At each step, divide every pace by the work that is left over half the time that is left | Chosen. A drain that falls behind speeds up by itself, and one with time to spare is unchanged |

The worker sends the time that is left, so no clocks are compared. The second for which a new standby's clients check their paths shrinks in the same way. The last half second is kept free, for clients to follow their rooms.
The same 1,200 rooms then all left in time. In virtual time, 500 rooms that take over 2.5 s left within 1.5 s of a deadline of 2 s, also when half the fleet stopped at once. The gaps of such a drain under media were not measured.

## The first worker back

After all workers had stopped, all 90 rooms of a light load went to the first one back and stayed, since balance begins at a fill of 30%. One more crash would then have hit every call.

| Option | Verdict |
| --- | --- |
| Hold takeovers back until more workers are there | People are dark meanwhile, and no more may come |
| Balance at any fill | Every added worker would move calls that are doing well, in a fleet that is nearly idle |
| Spread only from a worker that took over many rooms in its first seconds | Chosen. A worker that gets a part of that pile spreads it too, so late returners get their share |

With four workers that returned 8 s apart, each ended with 18 to 27 of the 90 rooms, and then nothing moved. [Bug 4620](bugs/4620-a-pile-that-was-none.md) narrowed the rule, and a new leader now finds a pile in the claims.
