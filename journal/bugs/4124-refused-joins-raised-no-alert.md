# 4124. Refused joins of LiveKit's, WHIP and WHEP clients raised no alert

**Found by** a model that let an app go on signing with a retired key.

**Showed as** 172 refused joins in 45 s, with no alert and no line in the log.

**Cause.** The alert counted closed WebSockets of lantern's own protocol. Each protocol logged its refusals only after it had verified the token.

**Fix.** `gateway/refusedjoins` counts every protocol's refusals as `lantern_gateway_joins_refused_total`, which the alert now reads. Bad tokens are logged too. Each protocol and code has its own limit of 100 lines a second, so a flood of bad tokens hides no other cause.

**Tests.** `rtc.TestAJoinWithABadTokenIsLogged`, `whip.TestAnOfferWithABadTokenIsLogged`, `gateway.TestARefusedJoinLeavesALogLine`, and the finder's case under a real Prometheus.

**Cost.** Operators must take the new alert, which does not see a gateway of the last release. Anybody who reaches a gateway can now make it write log lines.

## Untrue statements in the same report

- A release's archive lacked three things that its manual links to. It has them now.
- Kubernetes left a gateway 20 s to stop, where the manual asks for 30. The grace period is now 40 s, which includes the 10 s before the signal.
- The examples put relays on a gateway's machine, where both would need port 443.
- By reading, systemd would have stopped a whole recorder when one ffmpeg was killed for its memory. The unit now has `OOMPolicy=continue`, which we have not run.
