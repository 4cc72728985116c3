# 805. Every run of the audit since 705, and what is still open

Runs had six shared cores, often two at a time, and all plays and 120 people unless the table says otherwise.

| Build | Seed and options | Result |
| --- | --- | --- |
| 84afafbb† | 3423056270 | Passed |
| The same | The same, 15 chosen plays | Passed |
| The same | The same, 11 chosen plays | Broken: [800](800-rolled-slots-before-their-route.md) |
| The same | 1388803183, `--hosts` | Passed |
| Experiments | Joins in drains; heavy drains; the same with false estimates; joins at a cut; a stopped node on an old disk | Passed; passed; broken ([801](801-a-drain-skipped-paced-video.md)); broken ([803](803-two-false-alarms-of-the-audit.md)); broken ([804](804-finds-of-fresh-seeds.md)) |
| 0c081dd7† | 1396221328 | Void |
| 9ddd5e59† | 1106949260, `--hosts`, 70 people | Broken: 804 |
| The same | 645553651, 60 people, many storms | Broken: 804 |
| 4b989b3a† | 4022836613, `--hosts`, 80 people | Passed |
| b2dab22f† | 3404210095, 90 people | Passed |
| The same | 4154473320, `--hosts`, 60 people, many storms | Broken: 804 |
| The same | `--growth`: 247624252, and 3401203346 with `--hosts` | Both passed |
| 1b3e54fc†, 10 idle cores | 3423056270 | Broken: 804 |
| The same, 11 idle cores | 3737929644, `--hd`, 40 people | Passed |
| The same | 1388803183, `--hosts` | Did not start: that machine had no nftables |
| 828621de† | 3423056270 | Broken: 804 |
| ae00dc32† | 309268499, 60 people | Passed |
| Just before that | 1388803183, `--hosts` | **Broken, and open** |
| fc8d1aa8† | 3423056270 | Passed |

## Open

None of these has a test.

- **One person had no sound from one talker for 4.4 s,** in `outage-hides-drain`. Her wait began within 30 ms of the cut of five workers from the store, which lost its quorum a second later.
  She was most likely a newcomer whose keys could not commit, as in 803. The audit records this cut against the store, so its rule for those does not apply. We did not read her tape.
  Six more gaps in that run were within the clients' own lateness.
- The audit is stricter than the manual when every worker that is left is on probation (803), and when a room's standby changes just as all gateways freeze (804).
