# Cells

**The problem.** Every gateway had people on every worker, and every worker had rooms of every shard. At 600,000 people that is 31,500 links from gateways to workers, and at 2 million 350,000.
A link with 19 people costs a worker a quarter more CPU for each than one with 310, since nothing shares a packet. Every gateway was told of every claim, which is 449 MiB for a lost zone at the larger size. And nothing confined a jam.

**The decision.** A shard, with the workers and gateways that name it in `--cell`, is a cell. Fencing, the log and the list of shards do not change.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| A process with no setting | It serves every shard, as before | A hash of its name gives cells of 30 ± 5 workers, and an empty cell in a small fleet. It would also change with each added shard. The code for shared workers is needed for borrowing anyway, and a mixed fleet is the way to change over |
| What a shard makes of another cell's workers | They are left out of its placer and its health monitor until it borrows them | A penalty in the ranking leaves them in every sum. One neighbour's jam is then a third of the fleet gone silent, and puts this cell under the guard. The mutant `lenders-apart` shows 288 guarded rounds |
| Remembering a loan | Nothing is stored. A worker that owns or stands by for a room is borrowed | A field in the header would need a version |
| Whom a worker links to | Its own shard and the next two. Within a process that set only grows | Dropping a link when a shard is added could cut off a borrowed room |
| Whom a gateway links to | Every store node, as before, but it follows only the directories that it needs | Admin calls, tickets, clocks and the adding of a shard all rest on those links. They are the one product that remains: 204 at each node, at 2 million people |
| A visitor's word that it has lost a worker | It does not count while the shard hears two gateways of its own | The gateways of two jammed cells outvoted a healthy cell's six, and 112 rooms moved (`visitors-have-no-say`) |
| Steering | The backend asks `GET /v1/cell`, and hands out that cell's URL | A redirect in the protocol doubles the handshakes of a join, and released clients could not follow it. A balancer cannot hash a name as the shards do |

**What went wrong on the way.** All of it showed in virtual time, the first two with a cell that loses its 30 workers at once.

- Heartbeats are 200 ms apart, so the workers are failed over that long. The first ones' rooms went to their neighbours, which were silent but not yet lost. Seven rooms met three deaths and were quarantined, and one lender got 5,020 people. Suspects now count as missing once any room needs an owner.
- Borrowing stopped at a fill of 0.7, so 44 of the 60 lenders took everything, at 0.63. A shard that has begun now goes on to 0.5, and the lenders end at 0.57.
- When a zone was lost, cells borrowed from each other, since a neighbour's survivors had yet to get its own lost rooms. Four cells then had 940 links. A lender's cell now counts the load of those that have just gone silent, which leaves 324.
- Of 34 cells that were 4% short of full, one refused 43 rooms. Its neighbours were only 1% less full, and its own measured load lagged the estimate by which it refused. To spare a refusal it now borrows from any cell that is less full by that estimate.

A model that read the design added that a lender must be well by its own word, that one own gateway is too few to outvote visitors, and that `/v1/rooms/x/cell` would take a room's name.

**Measured in virtual time,** by `go test ./internal/seeded -run - -bench Cells -benchtime 1x -v`. Everybody is steered. Each row covers 3 s.

| | 10 cells, 600,000 people | 34 cells, 2 million |
| --- | --- | --- |
| Links from gateways to workers; without cells | 1,860; 31,500 | 6,198; 350,000 |
| Rooms on borrowed workers | 10 | 13 |
| The busiest leader's messages: calm; after an election; for a lost zone | 1,806; 2,239; 14,251 | 1,782; 2,226; 14,689 |
| A lost zone's claims, as sent to all gateways; without cells | 2.3 MiB; 40 | 7.7 MiB; 449 |

**The price.** Names hash unevenly, and a cell cannot hand a room to a third. So the fullest cells borrow, and three full ones in a row refuse, while the fleet as a whole has a few percent to spare. Each cell needs its own three store nodes.
People who are not steered cost what they did before: a gateway links to each worker that has one of them. In a run with 5% of strays in four small cells, that was 62 links in place of 28.

**Left.** A cell that lies in one zone has its standbys there, and its rooms restart ICE if that zone is lost. A shard reaches only three cells' workers, so it refuses rooms if all three are gone, however idle the rest are.

**Other clients.** At commit c6fb5cc5† we ran the tests of LiveKit's clients, agents, WHIP, WHEP and recorders on real processes in four cells, where they usually have one shard. Only the first one or two cells had a gateway.
Fourteen passed, through kills, pauses and drains of workers, and crashes of gateways, relays and recorders. One more looks for its room in the first shard, and so could not run.
