# 1106. `connect` failed with an error that had no code

**Found by** a model that tested the SDK as an app uses it.

**Showed as.** When the token function's `fetch` failed, `connect` was rejected with the browser's own `TypeError`.

**Cause.** `connect` wrapped the error for the `closed` event, and threw the original.

**Fix.** The token function's failure is wrapped where it happens, as `unauthenticated` with the original as its `cause`. Any other stray error comes from the browser, and is `unsupported`; it used to be blamed on the token too.

**Cost.** An app that caught its own error from `connect` now finds it in `cause`.

**Test.** "the failure of the first call has a code" in `token.test.ts`.
