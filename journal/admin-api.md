# The admin API under real use

An app's server calls the API in bulk, through proxies, with values from variables that may be unset,
and repeats what timed out. Each of those broke something. Figures are single runs on a shared 32-core
virtual machine, over loopback.

## Calls in bulk

Every call about a person first read the room's whole log from the store, to turn an identity into an id.
`TestCallsInBulkSucceedAndDisturbNobody` gives a room 6 MB of messages and three store nodes.

| | Before | After |
| --- | --- | --- |
| 1,000 `PATCH`es at once | 998 got 503, in 3.3 s | All 200, in 0.23 s |
| 40 `GET`s at once, first round | 38 got 503 | All 200, in 133 ms |
| Later rounds | 826 and 474 ms | 17 and 30 ms |

"After" includes the store's own pacing of large answers.

**Changes read nothing.** The command carries the identity, and the owner looks it up.
That also ended the 404 for somebody who reloads, whose id changed between the read and the change.
An owner of the previous release ignores the identity, and would take a recipient of 0 for everybody. So the change
names a participant that cannot exist, and only that particular rejection makes the gateway look the person up itself.

**Reads are shared.** The options were:

| Option | Why not, or why |
| --- | --- |
| Join the read that is under way (singleflight) | It may have begun before the caller's own change committed, so a `GET` after a `PUT` could show the old value |
| A cache with a short life | The same |
| Ask the owner | Cheapest, but a room with no owner, or one that kills its owners, is the one that an operator wants to see |
| Share the *next* read (chosen) | At most one extra round trip, and never stale |

With sharing alone, every round took 121 to 126 ms, since each reloads megabytes. So the gateway keeps a state that was costly to
load for 10 s and reads only what follows it, which gives the third row. Position alone cannot show that a log is the one
that was read before, since a name's next log starts at 1 again. The epoch can, so any new claim reloads. Small rooms are
not kept: an app that polls 40,000 of them would put the whole store in each gateway.

## Names in paths

Behind a proxy that decodes and tidies paths, removing the identity `../../board` from `lobby` ended the meeting
`board`, with exit status 0. The gateway cannot see this, because what arrives is a well-formed call.

- Sending names in the query fixes our own command line, and no app that already escapes names into paths.
- Refusing every slash fixes those apps, and locks out identities that are URLs or base64.

So both are done, the second narrowly. We went through the routes for what a name can *become*: a dot part climbs, a
slash at either end is tidied away (`/bob` is Bob), and a room `board/participants/bob` is a route. Other slashes only
give a 404 behind such a proxy, and the query form avoids that. The check is in the token and not in the room, so that
people already in a room of such a name can still resume, and an app learns of it when it signs.

The first draft lifted a removal at `participants/ID/removal`. Removing the identity `bob/removal` would then have
readmitted Bob, hence `removals/ID`. A new route below a room needs the same thought, and an entry in `internal/names`.

## Present and empty

`"to": ""` sent a private message to everybody, and `room: null` made an admin token for the whole cluster. Decoders
give the zero value for absent, empty and null alike, so each of these now looks at the raw JSON. The same held for `--to`, `--room`,
`--token`, `--only` and `--tls-cert`, on the command line and in the environment, and for an empty `Idempotency-Key`. One case is left:
Go's `token.Claims{Room: ""}` cannot be told from no room, and a separate field for "every room" would break every program that mints an admin token.

## Repeats

A key was remembered only in the room's state, so a repeated `DELETE` ended the next meeting of that name. We first designed a
tombstone in the store, handed to the name's next log as its first snapshot. It needed a record that an older store leader
would neither assign nor choke on, and a size bound of its own. Keeping the ended room's log, and starting the next meeting in it,
needs neither and orders the webhooks too ([webhooks.md](webhooks.md)). A digest of the body tells a repeat from a reuse. A call that
never reached any log has nowhere to be remembered, so a caller can also name the meeting's life.

## What the tests showed before

| Test | Output |
| --- | --- |
| `TestAdminCalls`, names | `["remove" "--" "board" "../../board"] put bob out of the board's meeting` |
| Empty recipient | `eve read "secret"` |
| Repeats | `DELETE /v1/rooms/again: got 404`, then the next meeting ended; another body `got 200` |
| Redirect | `it printed "position 3  unknown" and returned <nil>`: Go's client had turned the `DELETE` into a `GET` |
| `TestAnEmptyRoomDoesNotWidenAnAdminToken` | `a room of <nil> gave a token for ""` |
