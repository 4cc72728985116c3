# 4324: with no relay, a renewal of keys left a client dark

**Found by** a model that tested clients, before the renewal of keys was released.

**Showed as** 35 s with no sound and then a rejoin, when the owner died with the store's nodes while messages were flowing.

**Cause.** Keys were renewed only once she had acknowledged every packet, and she could not while her path led to the dead worker. Her resume therefore renewed nothing.
On a second peer connection only the server's offer restarts ICE, and that offer waited for the renewal. So each waited for the other.

**Fix.** Any resume renews dropped keys. If her SCTP then restarts, the packets that it had not acknowledged are sent again, and her SDK drops copies by their numbers. Where her path still works, the request to resume waits for her acknowledgements as before.

**Test.** `TestAResumeRenewsKeysWithPacketsOnTheirWayAndLosesNone`.

**Cost.** A packet's bytes are kept until it is acknowledged, which SCTP did already. A successor also encodes the packets that it is handed.
