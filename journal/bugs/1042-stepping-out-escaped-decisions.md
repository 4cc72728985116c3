# 1042. Stepping out escaped a removal, a denial or a demotion

**Found by** models that tested an app's backend, and who gets into a room.

**Showed as** `not_found` for a decision about somebody who had left a moment before, and who then came back as she was. A second removal was refused too, so it did not bar the token that she had fetched since the first.

**Cause.** Decisions looked for a stay, though they are about an identity.

**Fix.** `room/absent.go` decides them. The admin API bars any identity. The meeting remembers who had each of its last 1,024 visible ids, and its last 1,000 guests, so a moderator's decision finds them. A change of grants goes on the record of somebody who has left, or on a new one for a guest, which admits nobody.
A removal also ends both parts of an identity that is hidden on one page and waits on another.

**Test.** Those in `room/absent_test.go`, from `TestSteppingOutEscapesNoRemoval` on. The seeded checker now knows that a change about somebody who is absent is in no feed, and checks that she really is absent.

**Cost.** A removal of a mistyped identity now gets 200. Snapshots grow by an identity and its grants for each recent departure. All but the admin API's removal waits for room version 5. If somebody left over 1,024 departures ago, her token's grants are forgotten, and the change counts as made for the next token that she brings.

**What else was considered.** Letting a moderator deny any identity needs no list of guests. But she could then put out a recorder or another hidden participant by guessing its name.

Seed 88 of `TestRandomSchedulesOfPolicies` then failed, since a saved room now takes a removal between meetings, and the checker took that for a call that had reached a later meeting.
It now allows a removal after its meeting's end, but only while no other has begun.
