# 751. Three ways to a dead data channel that seemed alive

| Showed as | Cause | Fix |
| --- | --- | --- |
| After a handoff and a resume, a Go client that published nothing lost all that it sent | Under a later owner only SRTP or SRTCP moved a relayed client, so acknowledgements went to its old port. Its retransmissions arrived, and the gateway took those for life | DTLS from a checked address moves a client that has sent no media for 2 s. Only acknowledgements count as life |
| A client stayed for good on a gateway that was cut off from all workers | The gateway made nobody join again while it reported an outage | That excuse is gone |
| A Go client behind a frozen gateway was not back in a minute | The five minutes for somebody who is cut off were applied ahead of the 10 s for a stay whose DTLS ends in a gateway | The order is reversed |

An outside check found the first two, and the measurement of each process's failure found the third.

**Left.** A worker cannot tell whether DTLS is fresh. So somebody who has captured a check can draw a silent client's encrypted packets to himself, until that client next sends anything but a check.

**Tests.** `TestAClientThatSendsOnlyDataCanChangeItsAddressAfterAHandoff` and `TestAGatewayDTLSSessionEndsSoonAfterItsGateway` each fail without their fix. The second row has no test in this repository.
