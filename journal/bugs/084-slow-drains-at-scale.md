# 84. Drains pass 200 ms in a large or busy fleet

**Found by** the run of the whole fleet, and by a model that played a rolling upgrade on one machine.

**Showed as** 335 to 430 ms from the claim until the people of a room of 1,500, behind 105 gateways, reached the new owner. They had no media, so the relay was not tried.
In that run 5,876 drained people and 971 bystanders passed 200 ms. On one machine that was 83% busy, with 9 workers and 5,000 people, 1,257 and 2,243 did in two runs.

**Cause.** Clients hear of the new route only after the cut, so loading the room, telling them and their checks all come [one after the other](../drain-at-scale.md). What slows the checks is not known.

**Open.** The cure is a second route in the protocol, which clients check while the old owner still runs the room. It changes both clients, the gateway and the handoff, and could not have been measured at the size that needs it. It was not attempted.

**Test.** `TestEverybodyBehindBusyGatewaysReachesTheNewOwnerAsSoon` is expected to fail. It shows the cause, in virtual time: behind gateways that take up to 50 ms for an event, the last of ten people reaches the new owner 588 ms after the cut.
Their media is relayed meanwhile. A room of 300 among servers that took up to 2 ms for each event moved in 131 ms, so that model does not show the effect of size.

No test shows the gaps of a busy machine. That time goes in queues for CPU and in a network between hundreds of machines. On one machine it takes some 27 busy cores,
and then clients, gateways and workers wait for each other's cores, so a test would fail by the machine's load. Nor can one machine show the delay of a first packet between two hosts, or 105 gateways' links to one worker.
`scenarios/fleet-short.yaml` shows it on separate machines.
