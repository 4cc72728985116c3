# Agents: who has a job, and how a gateway finds one

## The problem

A meetings product that was moved from LiveKit stopped at its captions bot. `/agent` answered 501, `CreateDispatch` was refused, and a token that asked for an agent locked its holder out.
LiveKit keeps a job in the memory of the node that has the agent's connection. We wanted one that outlives its bot, its gateway and the room's worker, with never two bots at once.

## What decided the design

Reading `@livekit/agents` 1.9.0 showed that its server never reports a job's status, and lists no jobs when it reconnects. When a job's process is killed, the server says nothing.
So the connection at `/agent` cannot tell whether a bot lives. Only the bot's own session can.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What shows that a bot lives | Its media, or its gateway's word that it has answered a probe of its data channel | Reports from the agent's server, as a recorder sends: there are none. Media alone: a bot in a room with no tracks sends no RTCP. The session's own timeout: 30 s |
| How the old bot is fenced | Its token carries the attempt's random holder, which the join must name | A reserved identity, as for recorders: apps choose their bots' identities |
| When it is put out | In the commit that gives the job to another, and before that entry. So each prefix of the log is safe, and a takeover has nothing to finish | After the entry, as for recorders, which needs a rule that each new owner repeats. At once on silence, which ends a slow bot though none could replace it |
| Offer or take first | The offer, held in the owner's memory for 2 s | The take: a server that declines some rooms would add two entries to each of their logs at every try |
| How rooms learn of the agent with no name | The leader tells workers the prefixes for which one is searching | Each room always asks: 40,000 messages a second at full size, in clusters with no agent at all |

The hints of vacancies, and the signs of life, are the recorders' own code.

## What a review changed

A model that read the design found these before it was merged.

- A bot with no media lives by its gateway's word. If that gateway froze, a healthy bot lost its job after 3 s, though it needs about 6 s to resume elsewhere. Now a gateway says when a bot has stopped answering, and without that word or a closed connection the owner waits 10 s.
- A removed bot kept its holder, and could have come back with a renewed token.
- A gateway that died between a take and its assignment used up the only attempt of a job that is never restarted.

It also asked for a limit on restarts. We kept none for a bot that has joined: a restart takes over 3 s, and giving up would end a meeting's captions for good.

## What failed

- The first build refused every bot's offer. A rule against naming a job in a new transport also caught the extension of the bot's own.
- `lantern dev` did not pass `/agent` on, so no bot could register with the URL that it prints (2814).
- A frozen bot that woke was told to join again, as anybody is who has timed out. Its SDK then tried for 48 s. It is now told to stop. That held in three runs of four: in the other it had tried to resume first, which now gets the same answer.

## Figures

`TestAnAgentsJobOutlivesItsBotItsGatewayAndItsWorker`, on three shared cores, from the event until the new bot's `connect` returned:

| Event | Time |
| --- | --- |
| `CreateDispatch` | 221 ms, of which the bot's own start and connection take 114 |
| `SIGKILL` of the bot | 3,236 ms |
| `SIGSTOP` of the bot | 3,283 ms |
| `SIGKILL` of the bot, its server and its gateway | 3,194 ms |
