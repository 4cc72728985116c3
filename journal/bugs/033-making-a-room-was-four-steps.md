# 33. `POST /rooms` was up to four steps

**Found by** a model that tested the admin API, and a model that checked a record of calls under faults.

**Showed as** 200 for a room with no waiting room, and 400 or 503 with the policy applied.

**Cause.** The size, the policy, the metadata and the final read each succeeded or failed alone, and the policy could land in a meeting that then ended.

**Fix.** It is one command. The owner decides all of it before it starts a meeting, and sends the start, the policy and the metadata in one append. The gateway checks what it can before it asks for the room.
From that question on, which may itself make the room, a failure is 504. The policy is the command's change and the metadata the new field, so that an older owner drops the harmless half,
and shows it by answering with the policy's event. The gateway then sends the metadata, bound to that meeting.

**Test.** `TestMakingARoomIsOneDecision`, `TestMakingARoomIsOneCommandAndNeverFalselyRefused`, `TestAnOlderOwnerGetsARoomsMetadataForTheSameMeeting`, `TestEntriesThatGoTogetherLeaveInOneAppend`.
`api/create-open`, `api/create-refused`, `api/create-503` and `record/create-loses-policy` were wrong, and are right.

**Cost.** Some calls that were 503 are 504. One commit fewer. A new room still exists for a moment before its policy does, as it would if a stranger's join had made it, and a refused call may have raised an existing room's expected size.
