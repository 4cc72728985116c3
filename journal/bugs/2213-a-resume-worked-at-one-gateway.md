# 2213, 2041, 1525. A resume worked only at the gateway that had the call

**Found by** models that tested LiveKit's clients as an app would use them.

**Showed as** a rejoin, and up to a third of the reliable packets lost, after a change of network, after a drain with no relay, and at a gateway's stop.

**Cause.** The call's DTLS and SCTP lived in one gateway, and a balancer sends a resume to any.

**Fix.** [The call moves](../moving-calls.md). Until a cluster's upgrade to version 6 is finished, it cannot, and the old behaviour stays.

**Tests.** `takeover_test.go` in `livekit/rtc`, the tests of `datachannel`, and with all four SDKs `TestACallSurvivesItsGatewaysAndRelays` and `TestWithoutARelayAClientResumes`, which now has two gateways.

## Three more causes with the same symptom

| Case | Cause | Fix | Without sound |
| --- | --- | --- | --- |
| Two peer connections | The server's offer repeated its ICE credentials, so the receiving connection never restarted ICE | A relayed transport keeps its credentials for life. So if the path does not answer a probe, one offer has false ones, and the next the true ones again | 10.5 s and a rejoin, then 6.0 s |
| The same | The owner followed a relayed client only by fresh SRTP or SRTCP, and a listener reports every 5 s | For 5 s after a resume, a nomination moves a client that sends nothing else | 1.1 s in Chromium, 0.5 s in Firefox |
| A page shows a dialog | The proxy closed the silent socket after 5 s, and the call waited 20 s for a resume | A silent client is sent pongs, and a call lasts while its data channel answers | None |

**What failed.** At first every resume had the decoy. Firefox's receiving connection failed once in a second such resume, 2 s after the first, on a path that worked.
