# What a LiveKit call's successor knows

A call moves between gateways by a summary in the client's token, or by a handover. Bugs [4041](bugs/4041-a-resume-unsubscribed-the-go-sdk.md) to [4046](bugs/4046-a-reload-during-a-resume-left-a-ghost.md) all came from a successor that guessed what neither had said, or from a timer that stood for an acknowledgement.

| What it needs | It used to | It now has |
| --- | --- | --- |
| Her undecided updates and mutes | Lack them after a crash, and guess at a moderator | Both descriptions, and the feed since |
| Her choices of tracks | Believe any sync | Both descriptions, and a sync only where the SDK lists choices |
| How far her packets have come | Choose among four sources by her SDK | The owner, from her last datagram, and then her sync |
| Whom she knows | Wait 300 ms, or not at all | A ping behind the news |
| Which departures she has read | Leave out those of people who were back | Her token, which came behind them on the same socket |

A token is a good acknowledgement, since a client shows only one that it has read, and has then read all that came before. But it must fit a proxy's limit on requests, so each list in it has a bound and a fallback.

**Options that we did not build.**

- Ask her SCTP for its last TSN before skipping ahead, and have the owner map that to a position. It would be exact for the Go SDK too. But the owner would keep a list for each client, and the association would need another state.
- Tell the owner of each acknowledgement. That is a message for each packet. Datagrams carry the same for ten bytes, and the age of the last one settles the doubt that remains.
- One queue for all her changes. A backlog of attributes would then hold up her negotiations.

Nothing here is stored, and the last release ignores the new fields, so none waits for the cluster's version. A successor tells that release's descriptions by their lack of a position.
