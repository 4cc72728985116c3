# Every promise of version 6, what checks it, and what was tried by hand

## The problem

[The last list of promises](last-check.md) is older than phones, backups, zones, detours, cells, bots and bills. The audit had not run with `--hosts` since it got LiveKit's clients, and a dozen changed tests had been checked only by their authors.
A model that wrote none of the product listed the promises again, looked for a test that checks each on real processes, and played by hand what had none.
It had three cores, so this says whether answers are right, and nothing of speed. Each scene was played once.

## What is promised, and what checks it

The brief's promises are P1 to P7, and [the audit](../audit/README.md#the-promises) judges a record of every message and datagram against each. Its scale is checked only by [the runs of the whole fleet](where-the-time-goes.md), which missed limits of time.
The tests below use real processes and real clients, unless the last column says otherwise. Tests' names lack their `Test`.

| Promise | Checked by | What that leaves out |
| --- | --- | --- |
| **Phones** keep their calls, and their reliable packets come once and in order, through faults of workers, gateways and relays | The audit's `livekit`; `scenarios/livekit.yaml`; `ACallSurvivesItsWorkers`, `ACallSurvivesItsGatewaysAndRelays`, `AGatewayThatCrashesLosesNoPacket` | The audit's phones are simulated, and judge only what their apps get. No phone's own SDK has run |
| Their packets wait out a store outage | `AStoreOutageHoldsMessagesBackAndLosesNone`, and the audit | An outage with the loss of most workers: played by hand |
| New keys are a resume | `ACallOutlastsItsKeys`, and the audit on some seeds | With a gateway's crash: played by hand |
| **A backup** brings back locks and removals, and keeps what is newer | `RunbookRestoreFromABackup` | Faults during either command: played by hand |
| It is stored whole or not at all, and a restore is safe to repeat | The same, for the repeat | As above. A bucket was not tried here |
| Running meetings keep their locks when every disk is lost | The same, and `RunbookDeclareARestore` | The audit loses no majority of disks |
| **A zone** or a region can be lost | `scenarios/zone-loss.yaml` and `regions-loss.yaml`; CI plays only `zone-cut.yaml` | The audit has no zones. With a recording and a detour: played by hand |
| **A detour** gives media back within 2 s | `SomebodyWhoLosesHerRouteIsBackWithinTwoSeconds`, `SomebodyWithNoRouteToHerWorkerJoinsByItsStandby`, `detour.test.ts` | Drains and outages during one: played by hand. Nothing real has 256 on a worker |
| **Cells** borrow workers, serve any room, and outlive another's store | The four tests in `e2e/cells_test.go`; `scenarios/bench/thin-cells.yaml` | The audit has no cells. That a jam stays in its cell is checked only in virtual time |
| A shard is added under calls | `bin/audit --growth` | |
| **A job has one bot,** which outlasts workers and gateways and is replaced within 5 s | `AnAgentsJobOutlivesItsBotItsGatewayAndItsWorker` | There is no load. The limits of 12 s and 30 s, and store outages, are checked only in virtual time |
| **A bill** counts no byte twice, and loses little at a crash | `ASummaryHasTheBytesThatAViewerGotThroughADrainAndACrash`, `ACustomersPeopleAreBilledForTheirBytesOnceThroughACrash` | The audit compares no bills. Many faults in one stay: played by hand |
| A customer's key reaches only its rooms | `OneCustomersKeySeesAndJoinsNoOthersRooms` | Its workers are fakes, and nothing fails |
| **A recording** goes on through any server's failure, lists its holes, and is finished | The tests in `e2e/recording`, and `EgressRecordsARoomAndATrackThroughARecordersCrash` | The audit has no recorder. Several faults at once: played by hand |
| A worker with a deadline is empty before it is killed | `AWorkerWithADeadlineHandsOverEveryRoomBeforeItIsKilled` | |
| A cluster upgrades from b198e301 under calls, and rolls back | `RunbookUpgradeFromTheLastRelease`, `FaultsInTheUpgradeFromTheLastRelease`, `EveryKindOfClientAndARecordingOutlastAnUpgradeAndARollback` | Builds mixed by chance: played by hand |

## By hand

The rig and its judges are those of [an earlier check](outside-check-of-agents-and-cells.md#the-method). Its load was light: 4 to 14 people.

| Scene | Commit | Result |
| --- | --- | --- |
| 2,500 saved rooms. The leader was killed or paused, or every store node killed, during a backup and again during its restore onto empty disks | 5a8f4fc4† | All three restores brought every room back with its metadata and its lock. A backup whose gateway was killed failed, and left no file |
| Ten rounds with a recording. Somebody on a detour met a kill, a drain, a pause, an outage and a lost zone, and recorders failed with workers, the leader and the store | 5a8f4fc4† | No gap passed 1.3 s. No frame was recorded twice, and at most 0.33 s in a row was missing outside the listed holes |
| The bills of those rounds, against each client's socket | 5a8f4fc4† | 0.2 to 1.8% low, where a client also counts what it sends to a dead worker. The person whose route was cut paid for 4.6% more than she got, since a bill has what was sent |
| Every store node and every worker was killed under six phones | 5a8f4fc4†, aea55336† | **All six had to join again,** which is [bug 3141](bugs/3141-partitions-made-phones-rejoin.md). After its fix none did in four rounds, and 3,696 packets came once and in order |
| Three phones lost their keys four times, once with a gateway and once with all | aea55336† | None joined again, and 3,960 packets came once and in order. Sound stopped for 5.1 to 5.5 s, with the outage of about 3.3 s |
| Fourteen rounds from b198e301, in which each restart took either build, with `upgrade finish` in the twelfth | 5a8f4fc4† | Nobody joined again, no index was used twice, and 3,006 deliveries agreed with their answers. The longest gaps, of 1.3 s, came with a relay's restart |
| `go run ./cmd/lantern dev` from a fresh clone | aea55336† | It served its page |

Four scenes that were meant to cost phones their keys did not, since the store's nodes kept their marks. Count the handshakes before you believe such a scene.

## The audits

| `bin/audit` | Seed and commit | Verdict |
| --- | --- | --- |
| `--growth` | 1525984008 at dedb63e4† | Passed |
| `--hosts` | 801023118 at dedb63e4† | **Broken.** Phones joined again in two partitions (3141), and the audit had [two faults of its own](bugs/3240-two-false-alarms-of-the-audit.md). Two people lost two frames of one voice in a drain, as the clients stood still for 90 ms. We infer that the old owner stood still too, and dropped its queue |
| With no option | 3423056270 at dedb63e4† | **Broken** by the audit's same two faults, and by [bug 3120](bugs/3120-a-drain-paused-for-one-crash.md) |
| `--hosts --people 16`, with eight plays that include those partitions | 3289402322 at aea55336† | Passed |

In both broken runs the clients lagged, which left thousands of gaps in doubt, and the largest room was not judged for the last half. Neither says that the limits on time hold.
An audit averages two cores, and three are too few for its peaks. [Of ten later audits](bugs/3271-late-recoveries-with-no-gateway.md), with six cores each, six passed.

## Changed tests

| Change | Planted defect | Verdict |
| --- | --- | --- |
| The audit's doctored tail | A judge that is blind to a log's end | It fails. As strict |
| The audit's excuse for dead gateways (1d6b4197†) | None | It excuses fewer people, but **gives those 4 s** after the gateways' return, where it gave 2. A client's backoff can take the difference |
| `surelyOwed` no longer discounts a standing queue | The discount is put back; all of it is removed | Stricter, but **no test failed for either.** Two new cases now catch one each |
| The tests of bugs 3022, 3040, 3041 and 3070 | Each fix is removed | Each fails. **Nothing failed** if a claim that begins no era kept the summaries of 3041, which bills people twice. That has a test now |
| The wait for a burst's end went from 3 to 6 ms, with its test | 7 ms; 3 ms | **Looser,** as the product is. It catches 7 ms. No test of crashes or keyframes shows why 3 was too little |
| The count of epochs in `compatibility.test.ts` | None | As strict on a quiet machine. A fourth epoch is listed and passes if a core stood still for 2% of the job |
| A generator has a loop for each 400 people of a room | None | No limit or check changed, and CI has no such room. It changes the clients' speed, so do not compare large rooms' gaps across it |
| A takeover's fewer packets (49bb75c4†) | Each of its three changes is removed | Each test fails. Reading found no loss. Media can be padded too, but a frame's last packet never is, so it still begins a flow |
| A bill's short stays went from 15 to 20 s | None | **Easier,** but the manual never promised 1%. It now says that its bound is for each crash, and that a reading may be 2.25 s old, where it said 2 |

These later changes were only read.

| Change | Verdict |
| --- | --- |
| The pause of drains (3120), undated repeats (3121), a worker that wakes soon (3201), and two rules of a soak's judge | As strict, or stricter |
| The audit's wait for new keys (3200) | It excuses more gaps, each with two pieces of evidence, and no longer excuses a needless handshake |
| A browser's own listening is left out of a gap (3220) | **500 ms looser.** It now holds exactly the promise |
| A browser's redial is held to the protocol's waits (80a6f50e†) | **Up to 6% looser** after a slow first dial |
| A narrow link drops at random (3203) | **An easier workload.** A full link that drops unevenly can go unrecognised |
| The simulated phone repeats its packets after new keys (3042) | A more capable client. No audit plays a browser's SDK, which joins again if packets were in flight |
| A grey worker's rooms need not move on a noisy machine (3123) | **Looser** if the controls saw standstills, and the same otherwise |
| The browsers' test of fetching after a crash (e7c42e87†) | **Looser.** Sound that is sent again is demanded only on a quiet machine, and a crash with no keyframe need not be the last of up to six |
