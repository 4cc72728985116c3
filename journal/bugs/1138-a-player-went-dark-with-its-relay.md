# 1138. A player went dark with its relay, and a frozen relay kept a share of the port

**Found by** a model that compared the known issues with the brief.

## A dark player

**Showed as** up to 7.5 s without media after a relay's crash, though another relay had the same port.

**Cause.** A worker sent through the relay that had brought the client's last packet, and a relay sent only to clients that it had heard. Some players send one report in several seconds.

**Fix.** A worker pings the relay of a client that has been silent for 100 ms. After 400 ms without any word it pings that machine's other relays too, and sends through the first that answers.
A relay answers only the newest owner, and only once it may send. A relay that has been restarted answers as any other does.

| Other options | Why not |
| --- | --- |
| Let any relay of the pool stand in. We built this first | An owner and a relay that are cut off together would find each other, and send an old epoch to a client that a successor serves. Behind a floating IP the wrong machine would also take the client |
| The surviving relay tells the owners when its sibling goes | It covers neither a lone relay's restart nor a sibling that it has not begun to watch |
| Every relay answers every announcement | That grows as flows times relays, and announcements do not go to the loop that has the client |

**Cost.** Five small datagrams a second each way for a silent client. A relay of the last release answers no ping, and counts each as a refused packet, on which no alert fires.

**Tests.** `TestAViewerThatSendsNothingOutlastsItsRelay` failed before. `TestOnlyARelayOfTheSameMachineStandsInForASilentOne` has the rule.

## A lost machine

That fix left a player dark if no relay remained on the machine, or if its worker died too. Letting any relay stand in had two faults, and each now has an answer.

- **Which relay has the address?** The worker asks the address itself. After 600 ms of silence it sends a search to the pool's public address, and whichever relay gets that answers. The relay also learns which local address to send from.
  The search names the transport and a digest of the flow's id, since it may cross the internet. So a successor needs no address from the log.
- **Is the worker still the owner?** It searches only if it has heard its shard's leader in the last 450 ms, and so since the silence began.

We also weighed a STUN request to the player, whose answer would reach the right relay. That needs the player's ICE password, which the log lacks.

**Left.** In a store outage, or where workers cannot reach the public address, a player waits for its own next packet as before. No real floating IP or balancer was tried.

**Test.** `TestAViewerThatSendsNothingOutlastsItsRelaysMachine` failed before, with and without the worker's crash.

## A frozen relay

**Cause.** Relays take a frozen sibling out of their port with copies of its sockets. One that starts later gets no copies. The frozen one also keeps its own copies of a crashed sibling's sockets, and so keeps those in the port.

**Fix.** A relay kills a sibling that has not handed over its sockets after 2 s. A relay stores nothing, and one whose loop is stuck exits by itself for the same reason.
Taking another process's descriptors needs the right to trace it, and a filter on the port cannot name a socket without privileges.

**Left.** Relays in separate PID namespaces cannot do that, and log an error.

**Test.** `TestARelayThatStartsBesideAFrozenOneGetsTheWholePort` failed before.

## Not tried

A connection by TCP or TURN still ends when its relay is upgraded. Rooms are still moved in vain while a whole pool is down. The gaps of one busy run were not reproduced.
