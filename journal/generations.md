# Generations: fence after every comparison, and guess nothing

This replaces the witnesses and late eras of [store-histories.md](store-histories.md). Its rules for keys (vouching, breaks, frozen ceilings and range skips) still hold.

## The problem

When most store nodes restart, they compare logs and go on from the best. If their disks were restored from old copies, that log has gone back, and no disk can show it.
The store used to carry on with the same epochs and ids. If a worker, a gateway or a ticket later named a commit that the log lacked, it started an era *late*.
By then the log had grown over what it lost. The same epoch could mean a lost meeting or a new one, and the same id two people.

Eight watermarks tried to put the two in order afterwards: `first_life`, `lost_from`, `lost_until`, `ended_through`, `ended_us`, `whole_before`, `heir_from` and `compared_us`.
Each had been added for one bug, and six known issues were left that they could not close. [Bugs 604 to 606](bugs/604-restored-log.md) showed three of them on real processes.

## The options

| Option | Result |
| --- | --- |
| A ninth watermark | The facts that it would need were in the leader's memory, or in a log that had been deleted. Two situations gave the same inputs |
| An era at every comparison | One line. A trial showed that killing the three store nodes then ended every meeting, against P7 |
| Keep witnesses, and let any late era end every meeting | It deletes the watermarks, but numbers are still given out twice until a witness comes, and for ever if none does |
| Leap in the low half only, by the time that is missing | See below |
| **A generation at every comparison** | Chosen. A power cut costs calls nothing, and apps one `events.lost` |

Leaping only in the low half was tempting. An epoch's upper half would stay the era, the previous release would read everything, and drains could leap like any claim.
But it rests on a bound for claims per second, and it cannot outrank a lost history that had itself raised the upper half, by an era or a change of shards. It was not built.
A fixed leap in the low half survives as a part of the design, for the two cases where the upper half may not move.

## The rules

[docs/store.md](../docs/store.md#old-disks) has them. These are the reasons that it leaves out.

**A drain keeps its upper half.** Its packets reach clients before they are told of the new epoch, and carry only the low half. In the trial, a drain that took the new generation broke three of the audit's checks.

**But a drain must leap too.** The trial let it add one. A lost history may have drained the same room to the same worker, under that same epoch, and that worker may still run it. The store would take
its entries for the new claim's. So every room's first claim in a history adds 65,536 and up to as much again, chosen by the history's random name. Spin finds this fork if the leap is left out.

**An owner's position is only for liveness.** An entry commits only directly after the last, so an owner that is ahead of its log can add nothing. Without the position in its `Sync`, its room would hang.
We considered a timeout on appends that leave a hole, which needs no new field. A slow resend after a power cut would then have cost a room its keys.

**A drain can come before that `Sync`.** Its successor would then continue a feed in a log that lacks part of it. So a drain without its owner's word counts as a break for feeds and ids, though the keys go on.

**Webhooks' `era`** can no longer be read from an epoch, so every claim names it.

## Eras, and the sleeper whose meeting's end was lost

After a declared era, people whom the log lacks should come back, or losing every disk would end every call. But the log cannot tell them from somebody who slept through an end that was lost with it.
`ended_through` and a list in each gateway narrowed that, and let the rest in for ten minutes.

| Option | Result |
| --- | --- |
| Invite only those whom the log has | Every call ends when all disks are lost |
| Let anybody from an earlier era in for ten minutes | Without the watermarks, that reopens every meeting that ever had a sleeper |
| Let the gateway invite those whose connection held, and accept any rejoin | A client that slept in the middle of an earlier rejoin still gets in |
| **Let the gateway speak for them, and log each such stay** | Chosen |

A client that is attached would have been told of an end or a removal, so its gateway knows what no disk does. The owner adds that stay to the log, and only then invites the client.
One rule is left for every rejoin: the log must have the stay. The room needs no time window, and the invitation ends with the meeting.

That leaves the case in which every disk is lost and the gateways have restarted too. Then a sleeper and a caller bring the same ticket and the same secret to servers that remember nothing.
Any rule treats them alike, so closing this would end every call. Both are let back for ten minutes, with a fresh token, if their ticket names this store. One bit in the batch header says that the era began on empty disks.

## Through an upgrade

The previous release takes any rise of a room's upper half for an era, in replay and in webhooks. It accepts a leap in the low half, since it already reads `previous_epoch`. So until the upgrade is finished only that half leaps, the floor included.
Its workers name no position. They do show each leader the last heartbeat that they had, so a worker that heard of a later commit than the comparison kept has all its rooms claimed again. That takes one comparison of two numbers, and no ancestry.
New workers and gateways show that heartbeat too, for the clock, which makes them witnesses enough for an old leader.

`TestTheStoreRestartsAndIsRestoredInTheMiddleOfAnUpgrade` runs three mixes with the released binary. In each, a power cut cost no handshake and no rejoin, and the call came back after a restore.

Three things are weaker until the upgrade is finished. None touches a promise unless disks are restored then.

- Ids do not skip. A client that was in the middle of a rejoin can be taken for a phone that got its lost id.
- Old workers know only of commits that a heartbeat named. If the copy is under 300 ms old, their room can hang until it is drained.
- An old worker that takes a room by a drain, before its owner has reached the restored store, records no break.

## What it costs

- After an undeclared restore, somebody whom the log lacks is ended, where a witness used to bring her back. So is somebody whom a declared era lost, if her connection broke and a disk or her gateway survived.
- Apps read their rooms again after every power cut of the store, and after its founding. Gateways copy their directories again.
- A room whose `Assign` was on its way at the power cut is claimed again, as after a crash.
- Epochs and ids are less tidy to read.

The first commit removed 1,009 lines of Go and added 670, without tests. The store lost 123, the gateway 143 and its client of the store 118. The room stayed as large: recording stays takes as much as guessing did.

## What went wrong on the way

The seeded simulation of eras had passed its usual seeds. Over 8,000 it found three mistakes in the new rules.

- A join whose answer one era lost is repeated with the same secret, and makes a second stay. When the next era lost that, the log knew the secret, so the stay was not recovered. She was invited, and then turned away.
- A late copy of a recovered stay's own join got into the new log, and passed for a phone that her rejoin must not replace. The recovery now names the secret.
- Guests and rejoins from a lost meeting were told that the room had ended.

A test on real processes found a fourth. In a cluster of several shards, the previous release's webhooks showed an epoch's upper half, which was above the true era. Old and new workers made `era` fall and rise.
Our first fix took the true era from the worker's standing, which can come after a new era's first `Assign`, and so showed the old era once more. The standing is now asked only for a claim that names none.

That simulation's checker knows only restores that are declared, since it puts everybody out. `TestRandomSchedulesOfRestores` plays undeclared ones against a much simpler model: each identity's last stay, which goes back with the disks.
It passed 3,000 seeds, with 14,886 restores.

Three older probes of [bug 2](bugs/002-unnoticed-rollback.md) demand an era after an undeclared restore, and so now say that it is wrong. In their logs epochs rise, nothing hangs, and clients agree with the log.

`history.pml` lost its witnesses and eras. It gained a claim whose `Assign` comes later, and a second claim to check: no owner adds to a log that lacks what it was acknowledged. With five commits and three histories it takes 36 s.
