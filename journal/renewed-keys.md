# New keys for a LiveKit client, within its call

## The problem

A room drops keys in two cases: its owner has died with most of the store, or the keys have [no range of SSRCs left](store-histories.md) at a crash. Our own clients then make a new peer connection.
A LiveKit client had to join again, and three full audits showed that ([bug 3042](bugs/3042-worn-keys-make-a-phone-rejoin.md)).

## The options

| Option | Verdict |
| --- | --- |
| Let drains spend no range | It would have spared 5 of the 16 moves in the audit's call, and only moves the limit |
| Share the ranges out better | Every sequence of claims and skips needs its own range. So *n* moves and *k* restarts need C(*n*+*k*+1, *k*+1) of the 2^20, which gives at best about 68 moves with three restarts and 39 with four. It changes the index scheme under live keys |
| Keep worn keys through a crash, with no range | Sound would go on, but an idle slot needs a fresh SSRC after two crashes. The rejoin would come with the next subscription |
| **Another DTLS handshake on the same peer connection** | Chosen. It has no limit, serves both cases, and leaves the index scheme alone. Where it fails, the client joins again as before |

## The design

The gateway asks for a resume, and its descriptions then have a new fingerprint. The keys of the handshake that follows are logged as the first were. Old keys are never sent, since a gateway keeps none.

The room keeps what the client will not say again: the labels of her streams, which libwebrtc sends only until the first report, and the transport-wide sequence number.
Her slots begin with no SSRC, in a range that her count of handoffs picks, because a section [cannot be given the SSRC that it last had](bugs/2212-an-ssrc-was-announced-twice.md). Any range is safe under new keys.

## Wrong guesses

Each was shown by Chromium or `rtc-node`. A simulated phone that shared the guess would have passed.

- **That the gateway could give the old records up at once.** The balancer sends the resume to another gateway, so the call must still be able to move. The certificate now changes at the resume.
- **That SCTP would go on.** Both clients send a new INIT, keep their channels open, and forget what was in flight. So the client first acknowledges all that it was sent, or [is sent that again](bugs/4324-a-renewal-with-no-relay-left-a-client-dark.md). Marks of the old association must not reach the new one, and the call notes where they end.
- **That every resume restarts ICE.** With one peer connection `rtc-node` made no handshake until the fingerprint changed in every answer.
- **That the Rust SDK repeats what it has sent.** It lost 83 packets through a second resume, since it trims its copies as they leave. By their source the Android and Swift SDKs keep theirs, so only they are asked for a second resume. For any other, a gap after the restart is a rejoin, so that its app knows.

## Results

With the only store node and the owner killed together, sound stopped for 1.2 to 1.6 s and pictures for 1.4 to 1.7 s, in eight renewals by Chromium and `rtc-node` with one and two peer connections. The store's restart and the takeover were about 1.1 s of that.
A short audit with four such faults passed, but proved nothing: the build without the fix passed it too. Its store nodes keep their votes through the crash of a process, so no keys were dropped.

With one store node and `--run-dir=none`, the build without the fix told every phone to join again. The fix at first lost one phone's data channel: its new SCTP answered a probe of the old association, and the gateway took that for the old one going on. It now goes by the tag.
Four audits of six such faults each then had no rejoin and no lost packet. All four were still broken: sound stopped for 2.0 to 2.8 s in 15 of the 24 faults, counted from the store's crash, with the four sharing three cores. The judge also reported the own clients' new keys and the leaps of epochs, since it knows no store of one node. That play is not kept.

## Left

- Firefox and pion cannot restart DTLS, by our knowledge, and still join again. We did not try them.
- No Android, Swift, Flutter or Safari client was run. The simulated phone follows our reading of the first.
- The last packets before a restart can be lost with no sign, until the client sends another.
- Every client needs a gateway for new keys, so one whose keys are dropped while none is up has no media until then.
- The first range of new keys can be one that the client was told of: after 128 moves, or if the log has lost claims and she is not sent to join again for that. A section that is then given the SSRC that it last had stays blank.
- The seeded simulation does not play a renewal.
