# 1440. A name that `--peers` gave twice was accepted

**Found by** a model that tested the operator's tools.

**How it showed.** An operator gave a replaced node its new address, and left the old entry after it. Every node started, and the new one never turned ready.

**Cause.** The flag was a plain map, so the last entry won before any check saw the first.

**Fix.** `store`, `init` and `recover` share a type for the flag, which refuses two addresses for one name.

**Test.** Two new cases in `cmd/lantern/settings_test.go` failed without the fix.

**Cost.** Settings with such an entry no longer start. An exact repeat is still accepted.
