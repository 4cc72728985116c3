# 1030. A join that was given up ended her other call

**Found by** a model that tested the SDK and the Go client as an app uses them.

**Showed as.** Somebody in a call on her laptop joined on her phone just as the store lost its quorum. After 15 s `connect` failed with `unavailable`, which promises that nothing happened. When the store came back the join committed, and put the laptop out.
Somebody who left or closed her page during such a join was listed for 30 s after the outage.

**Causes.** There were three. The clients reported the outage as a refusal, though the join was unanswered. A goodbye needed a participant's id, so nothing could take a join back. And the owner logged the laptop's departure at once, after which nothing could save that call.

**Fix.**

- While a copy may commit, `connect` fails with `gone`, and `Join` with `ErrUndecided`.
- `Goodbye` may follow a `Join`, and a new first message, `withdrawal`, does the same from another connection or a beacon. The gateway sends the join on as it sends one whose token has expired. That finds a stay or a guest, whom the gateway then has leave, or else has the log refuse every copy. Workers of the last release understand it.
- A join that would replace somebody first waits for a barrier to commit, and is dropped if its client has gone by then.

**Options that we dropped.** Keeping the join going until it is decided, and then leaving, would itself put the laptop out. A flag in `Join` would be ignored by a gateway of the last release, which would then let the join in; an unknown kind of message is only refused.

A second model's review added that a guest who is admitted just as she withdraws joins for a moment, and then leaves. That became [1278](1278-a-withdrawal-let-a-guest-in.md).

**Cost.** A join that replaces somebody, as after a crash of her browser, takes one more commit and one more small entry.

**Tests.** `TestAJoinThatIsGivenUpInAnOutageReplacesNobody` in `seeded`, `TestAJoinThatIsGivenUpIsWithdrawnAndItsSessionIsEnded` and `TestAWithdrawalLetsNobodyInAndMakesNoRoom` in `gateway`, `client/goodbye_test.go`, and "a join that may yet commit is withdrawn" in the SDK.

## If the store fails after the barrier

The barrier and the join are a few milliseconds apart. Some entry must put the laptop out, the store can fail just after that was sent, and an entry that was sent cannot be taken back.
To end the old session only once the new device has connected would close the window. But the identity would then have two sessions, which rosters, LiveKit's clients and every rule about an identity rule out.

**An attempt that was undone.** If no client waited for the join when it committed, the owner ended that session and told the laptop to join again. The random schedules found that breaking P1, by which nobody joins again by herself after a join elsewhere.
The owner cannot tell a join that was given up from one that is changing gateways, and the log kept no mark of either.

**Fix.** Only a withdrawal counts, and the log says so. A join's credentials name the session that it put out. When the join is withdrawn unanswered, the identity's record becomes that session's again, as if it had timed out.
So no new rule was needed for a crash, a removal or a mute in between. If the laptop has yet to hear of its end, it is told to join again instead. P1's checker has just that exception, and demands that the caller did withdraw. 600 seeds of `TestRandomSchedulesOfOnlookers` reinstated 17 sessions.

**Tests.** `TestAJoinThatIsGivenUpOnceItIsLoggedEndsNoCall` plays the gateway's sessions, and `TestASessionWhoseReplacementWasGivenUpKeepsWhatWasDecidedAboutIt` a mute, a crash and a removal.

**Cost.** The laptop makes a new session, so the others see her leave and join twice. A join that replaces somebody takes about 15 bytes more. It needs version 7.

**What is left.** A phone that only vanishes withdraws nothing, and one that is cut off does so after the laptop has been told. No rule can tell those from a phone that is changing gateways, which is the attempt above.
To hold the laptop's answer until the phone's session timed out would leave it dark for 30 s in any case. `TestAJoinWhoseClientVanishesOnceItIsLoggedReplacesNobody` is marked.

A model that tested the fix found that somebody who had come by a move was refused at her rejoin, since the record kept the phone's token. It now gets her own back (`TestSomebodyWhoCameByAMoveJoinsAgainOnceHerReplacementIsWithdrawn`).

## Two joins at once

With syncs of 700 ms, a model that tested real processes had two tabs of her phone join together and give up. The laptop's call ended in 26 of 60 tries. The second join had put out the first, so its withdrawal brought back only that.

**Fix.** While a join that replaces somebody has yet to commit, other joins of that identity wait outside the log. To keep a chain of replaced sessions would have needed a new kind of entry, for the withdrawal of one in its middle.
`TestTwoJoinsThatAreBothGivenUpEndNoCall` failed without the fix. It costs such a second join one more commit.

A model that tested this found the same end if the second tab gave up a little later. Its join had by then overwritten the record of the laptop's session, and the laptop's resume was refused.
So a join now keeps a session that has timed out too, and that session's resume waits until the join has committed (`TestAJoinThatIsGivenUpEndsNoCallThatIsOnItsWayBack`). P1's checker lets such a session be reinstated.

**Left.** The laptop comes back by a rejoin, which needs a good token. If hers has expired and her app gives no way to refresh it, her call ends, as it would after any time-out.
