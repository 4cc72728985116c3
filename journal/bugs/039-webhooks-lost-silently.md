# 39. Webhook events were lost with no `events.lost`

**Found by** a model that tested the admin API, and by reading. Another model showed the lost notice on real processes.

**Showed as** an app that never heard of a join, or of a whole meeting, and was never told to read the room again.

**Cause.** There were three.

- Past 36 MiB the store drops a room's history by itself. A new owner that had yet to fetch it could not know what had been owed in it.
- After 15 minutes an ended room's loss went into a notice for all rooms, which was only in the worker's memory.
- A room that a new era forgot was ended by its old owner. If that had died too, the app heard nothing until the shard's next event.

**Fix.** The first two rules need room version 3.

- **A gap is a loss.** We had [once given up](../webhooks.md) on that, since a quiet room's log also starts after the last event that was delivered. Now the owner logs how far
  *nothing is owed*, before each snapshot. So it does not matter who trimmed, or whether the owner lived to see it. The entry covers its own position, or an idle room would
  write one for ever. In an older room, an owner announces a loss if the history that it fetches comes back short.
- **One log stands for the rest.** A room hands its loss over only while some log on its worker has a committed mark, and else marks its own. A marked log
  stays until the notice is delivered, and whoever loads one sends that notice.
- A worker that sees a shard's era rise sends the notice for all rooms.

We first tried to have the owner foresee the store's drop and hold its snapshot back. Each variant left a crash window, or could deadlock with a full log.

**The review,** by a model that did not write it, pressed eight points. The code now allows for these: an owner must not vouch while it has no queue, or beyond what has committed; the end of a meeting
can no longer be read at the last position notified; marks would have gathered with each restart; and an idle room must be shown to rest.

**Test.** `TestWebhooksThatTheStoreDropsWithTheHistoryAreAnnounced`, `TestALogThatKeepsOthersLossesOutlivesItsOwner`, `TestTheAppHearsOfANewEraThatNoOwnerSurvived`, and
`TestAQuietRoomRestsAndItsSuccessorAnnouncesNoLoss` against false notices. The probes `api/silent-loss` and `leads/lost-notice` are now right.

Each rule here was taken out in turn, and its test failed. The rule that a room marks its own log is held by `TestTheLossOfAnEndedRoomOutlivesItsLog`, since the worker's test sets the mark itself.

**Cost.** One small entry before each snapshot of a room that has changed, and about one ended log for each worker while the endpoint is dead. A new era brings one notice from each worker. A notice
can be needless: if webhooks are turned on under running calls, or an owner dies just after its log has risen to version 3.

**Later.** If every worker restarted together with a new era, none saw it rise. The leader that begins an era now tells its first workers so, for five minutes (`TestTheFirstWorkersOfANewEraAreToldOfIt`,
`TestAWorkerThatStartsInANewEraTellsTheAppOnce`).

That notice was in the workers' memory alone, so a rollout while the endpoint was dead lost it, as a model that checked a record of requests showed. A worker's heartbeat now says that its notice is overdue,
and any leader then has each worker that starts send one too, until five minutes after the last such word (`TestWorkersThatStartAreToldOfANewEraUntilTheAppHasHeardOfIt`).
It is overdue after half a second: with ten, a quick rollout still lost it (`TestANoticeThatTheAppHasNotTakenIsOverdueWithinASecond`).

If the leader fell while no worker that owed the notice ran, the next did not know of it. Two bits of each batch's header now keep it (`TestTheNextLeaderTellsOfANewEraThatNoWorkerHasSeen`).
A store that was founded again looked like a first one. It now owes the notice once a worker, a gateway or a client's ticket names another store (`TestAFoundingIsAnnouncedOnceATicketNamesAnotherStore`).
With every disk emptied and every server restarted, real processes sent no notice before, and do now.

**Open.** If no client with a ticket returns either, no fix is possible. The disks are empty, the flags and credentials are those of a first founding, and the clock may show any time at either.
So a rule that announces this loss also tells every new cluster's app of a loss that never was. `TestAFoundingAfterALossThatNobodyWitnessedIsAnnounced` is expected to fail.
Ids still rise, so no event is skipped, and the app learns of it from the `era` of the next. A leader of 024a566 drops the two bits.
A room of version 2 cannot tell a gap from a trim after a second takeover, since its older owners log nothing before they trim.
