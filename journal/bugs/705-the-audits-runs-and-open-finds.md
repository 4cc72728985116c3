# 705. Every run of the audit since 692, and what it left open

**The audit passed on the two seeds of 692, and was broken on two others.** Most runs had four shared cores, on which the clients ran late for 10 to 80 s in all, so the best that they could give was `VOID`.
From the fifth run on, the audit struck its heavy drains again ([704](704-an-epoch-that-never-was.md)), so a seed's later draws differ.

| Build | Seed | Result |
| --- | --- | --- |
| 9f26f971 | 3917741027 | Broken: [700](700-a-drain-with-worn-keys.md) |
| b7a5d88d† | The same | Broken: the first wait of [701](701-four-waits-in-the-audit.md) |
| With that fixed | 1388803183, with `HOSTS=1` | Broken: its other three. No later run had `HOSTS=1` |
| With those fixed | 2150615254 | Broken: P3, by 1ff99a1b†, in which a client passed an old owner's feed off as the new one's. That was reverted |
| A little later | 3917741027 | Broken: 704, and a picture id that went back at a second crash |
| bdf64a1e† with 704's fix, on 7 cores and at most 38 ms late | The same | Broken: no video for 2.5 to 2.9 s after a kill, two picture ids that went back, and 24 handshakes |
| The same, at most 51 ms late | 2150615254 | Broken: no video for 2.8 s after a kill |
| 3105b5d4† | 3917741027 | Broken, and of no use: the audit left every log unread for about 88 s (704) |
| 61f82c15† | 5, with 30 people and only 20 plays of crashes | Passed |
| 353b495f† | 3917741027 | **Void:** nothing was broken, and 127 gaps were within the clients' own lateness |
| e93f40f5†, on a host that withheld over half of the CPU | 3917741027, 2150615254, and 1388803183 with `HOSTS=1` | All broken, with clients up to 5 s late. In one, a stream skipped a packet in a drain. Only the ends of the verdicts were kept. `--growth` passed |
| e93f40f5†, with 10 or 12 idle cores for each run | 3917741027 and 2150615254 | Passed |
| The same | 3423056270, twice | Broken both times: paused tiles after a kill |
| The same | 1388803183, with `HOSTS=1` | Broken: one listener's gap, and one instant played twice |

## What was open then

[800](800-rolled-slots-before-their-route.md), [801](801-a-drain-skipped-paced-video.md), [802](802-a-drain-overtook-a-handshake.md) and [803](803-two-false-alarms-of-the-audit.md) have since traced most of these.

- **About ten viewers in a room of 45 have no video for 2.6 to 4.9 s after a kill.** `make audit SEED=3423056270` showed it at 105.7 s in both of its runs.
  The play is `worker-without-gateways`, 5 s after `long-outage` has ended. In the first run the room had been drained 3.3 s before, and the successor had been running for 2 s.
  It had its path to the viewers within 3 ms, but logged one or two paused tiles for each, with no loss and no estimate of their downlinks. So it paused the tiles itself.
  The second run, which had mutants' tests on the other cores, also had gaps of up to 2.8 s and skipped packets at 152 s, in `heavy-drain-giver-fails`.
  9f26f971 broke on this seed for other reasons, and its kill in that play hit nobody. So we do not know whether the paused tiles are new.
- **One listener had no sound from one talker for 3.1 s,** when half of the workers were cut off from the store (`cut-half-the-fleet-for-long`).
- **One viewer played the same instant twice** across a takeover, in `cut-worker-from-store`. `docs/promises.md` allows that after a start on a smaller layer, and the audit and the design do not.
- **A stream skipped one packet in a drain,** on the starved host.
- **24 handshakes that the audit could not excuse,** in the sixth run, whose record was lost. The SSRCs show keys that had lasted through two comparisons of logs. They may have reached their 15 moves,
  which the audit counts from the last time that two store nodes were down, whether or not logs were then compared.
- **A newcomer whose room was drained in the middle of her handshake** was sent 39 packets under keys that she had given up, and had her media 2.1 s after her join. That was in one more run, of seed 2150615254 on three cores.
