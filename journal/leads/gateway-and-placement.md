# Suspicions about gateways and placement that did not hold

- **A drain that one shard took and another did not.** The answer is 504. The worker tells every shard which ones drain it, so all move their rooms, and `lantern workers` shows it as draining.
  An undo that half fails leaves it so, and a repeat ends that. The one wrong answer nearby is [bug 263](../bugs/263-drain-of-a-half-failed-worker.md).
- **`broughtIn` sees one shard's rooms.** Another shard may take a worker for impaired by a room that has fled there, and drain its own rooms. That loses no packet, and ends there, since the room itself stays.
- **An ended meeting keeps a seat; a room that moves every 30 s; a limit that starts afresh on each connection; an innocent room in quarantine.** These are bugs 53, 68, 45 and 55.
- **`POST /rooms` takes `"locked": null`, which `PATCH` refuses.** In a create it means unset, as in all protobuf JSON, and the answer shows the policy that the room has.
  Released builds take it, so apps whose serializers write nulls could make no room after an upgrade that refused it.
- **The notice for all rooms has shard and era 0, and a guest whom a policy lets in has no `guest.admitted`.** `docs/api.md` says both. An era of 0 is never a rise.
