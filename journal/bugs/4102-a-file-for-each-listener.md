# 4102. A file cost a gateway its size for each listener, and a small hello 68 MiB

**Found by** a model that tested LiveKit's clients.

**Showed as** a gateway that grew by 1,189 MiB for one file of 8 MB and 100 listeners, and by 680 MiB for ten requests of 1.6 KB.

**Cause.** Each call decoded each event and encoded a packet of its own. A hello's bytes were bounded, but two of them can decode to an empty track.

**Fix.** Calls share one decoded event and one packet, and `untrusted.Unmarshal` weighs a hello or a signal before it decodes it (ec9aa257). The gateway now grows by 53 and 16 MiB, and those requests get 403. Calls had also each kept the roster's tracks, and sent their own copy of every description. Both are now shared (c3643759).

**Cost.** A call has 1,024 packets under way at most, where it could have 4,096 small ones.

**Tests.** In `livekit/rtc`, `TestASmallHelloDoesNotUnpackToAHugeNumberOfTracks` was marked. `TestAFileTakesItsMemoryOnceForAllListeners`, `TestCallsShareATrackWhileTheyAgreeOnIt` and `TestLongDescriptionsAreSentWithoutACopy` are new.
