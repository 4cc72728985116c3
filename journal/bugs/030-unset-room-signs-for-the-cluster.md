# 30. An unset `Room` signed an admin token for the whole cluster

**Found** by the journal's own list of limits, and shown on real processes by a model that tested the admin API (`api/k5-unset-room`).

**Showed as** an app that meant to sign a token for one room, had an empty variable, and could then end any room.

**Cause.** `Verify` already refused `"room": ""`, for this very reason. But Go has no absent string, so `Sign` turned an empty `Room` into no claim.

**Fix.** `Claims.AllRooms` must be set exactly when `Room` is empty, or `Sign` refuses. It is not a claim in the token, so tokens that exist
and those from other libraries mean what they did. `Verify` sets it, so that verified claims can be signed again.
`lantern token --grant admin` needed no change: it already refuses `--room ""`.

**Test.** `TestSignMakesAClusterWideTokenOnlyWhenAskedByName`.

**Cost.** A Go program that signs cluster-wide tokens gets an error that names the field, until it sets it. The changelog has the step.
