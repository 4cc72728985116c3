# 3141: two partitions made LiveKit's clients join again

**Found by** a model that ran the audit with `--hosts` at dedb63e4†, seed 801023118. lantern's own clients kept their calls through both plays.

## A resume at a gateway that was cut off

**Showed as** a rejoin 1.4 s into `cut-gateway-from-servers`. The phone had resumed at the gateway that was cut off, though two others could have taken her call.

**Cause.** That gateway ends its sessions with `CODE_RESUME`, which means "use another". A takeover took every error but a timeout for the loss of the call, and so did a running call.

**Fix.** While the room's shard is cut off from the gateway, that code closes her socket with no word, and she tries again. The code alone would not do: a client of a store that has been replaced gets it too, and must join again.
`TestAGatewayThatIsCutOffTellsNobodyToJoinAgain` has both paths. The Go and Rust SDKs join again after any failed attempt, so this does not help one of those whose resume comes to such a gateway.

## No gateway reached any worker

**Showed as** a rejoin of all five phones, 10 s into `long-silence`, while their media flowed.

**Cause.** A call's probes go through the owner. The gateway took their loss for a dead data channel, and the owner would have taken the lack of a session for a dead gateway. [3022](3022-timed-out-while-no-gateway-ran.md) had covered only the case where no gateway runs.

| Option | Against |
| --- | --- |
| A gateway does not count while it lacks the owner | If only that gateway is cut off, the owner still removes her, and she learns of it later than before |
| It has her resume elsewhere | If all are cut off, the attempt fails, and some SDKs then join again |
| **The store says that all gateways are blind, and both timeouts wait** | One more field in a standing |

The store already knew, so as to fail no worker then. `TestEverybodyIsToldWhileNoGatewayReachesAWorker`, `TestSilentChannelsEndNoCallWhileNoGatewayReachesAWorker` and `TestAGatewayDTLSSessionWaitsWhileNoGatewayReachesAWorker` hold the three parts.

**Not covered.** If her own gateway has the store and lacks her room's worker for over 10 s, while others reach that, she still joins again.
