# 3122. A gateway's earlier pause made its next silence take 1.3 s to notice

**Found by** the [acceptance runs across regions](../regions.md). One run of `regions.yaml` had a gap of 1,503 ms, though its claim came after 355.

**How it was traced.** We cut the scenario down to two losses in 21 s, drew it from many seeds, and logged each attachment. Four of about 20 runs had a room that came back 0.5 to 1.4 s after its takeover, all at once.
In the one with those logs, seven of eight people were attached after 30 ms. The eighth, whom all the others watched, was on a silent gateway, and came a second later. That gateway had also been paused 11 s before.

**Cause.** A client waits 300 ms and two round trips for a pong. She had kept her gateway through its first pause, since her media flowed, and a pong that took seconds went into the smoothed round trip.
Each later pong takes off only a quarter, and pongs come every 5 s at most. So for half a minute she waited up to 2 s. It costs media only if her room loses its standby with its owner, which zones rule out.

**Wrong guesses.** Whole rooms were late together, and their successors had all been idle. So we read the gateways' links and the directory first, and found nothing.

**Fix.** In both clients the estimate is never over twice the last pong. A jam's pongs are all slow, so it still lengthens the wait.
That alone gained nothing in Go, whose client lets a request's answer stand in for a pong, and then seldom pings. So such an answer bounds the estimate too,
unless the request was repeated: a model that read the fix saw that a backlog would then make the round trip seem nil just after a takeover. The three probes of jams were calm within 2 s with the fix.

These are the worst gaps, in ms, of a run that pauses one gateway twice, with no zones and on one core. The first two builds ran side by side, and the third just after them. A star marks a void run.

| Build | Runs |
| --- | --- |
| Before | 965, **1,602**, 801, 616, **2,103**, 603 |
| Bounded by pongs | 978, **1,502**, 935, **1,966**, 778, 631 |
| By answers too | 599, 834, 833\*, 899, 887, 933, 566, 547\*, 856, 867, 860, 835\* |

**Tests.** `client.TestAPauseThatIsOverDoesNotSlowTheLeavingOfItsGateway`, and its twin in the SDK's `session.test.ts`.
