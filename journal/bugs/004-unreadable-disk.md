# 4. A file that could not be opened made a sound disk count as lost

**Found by** a model that tested the servers on hosts with ordinary faults.

**Showed as** a new era, and lost changes, after two nodes had once been run as root or had run out of descriptors. With three, `/readyz` told the operator to empty every disk.

**Cause.** Every error from reading the disk counted as damage, and the disk was read once for each attempt to join. `--ops` kept any number of idle connections.

**Fix.** Only a failed check, a missing file or a read error is damage. After any other error the node stays busy, names the file, and reads again twice a second, so no comparison goes on without it.
A run as root gives its files to the directory's owner, when it writes the stamp and when it stops. `--ops` keeps 32 connections, and closes the least recently used.

**Tests.** `TestFilesThatCannotBeOpenedAreNoLostDisk`, `TestARunAsRootLeavesItsFilesToTheOwner` and `TestIdleConnectionsAreBoundedAndKeepNoCheckOut`. `hosts/ran-as-root` and both `hosts/wrong-owner` probes were wrong, and are right.
`hosts/leaky-monitor` is a race, and passed both before and after.

**Cost.** A node whose files stay unreadable waits for an operator, where it used to take a peer's copy. So does one whose run as root was killed after it had begun a new segment.

**Wrong guesses.** Waiting alone leaves `ran-as-root` without a store, since nobody mends the files there. A listener that stops accepting would have let idle connections keep `/livez` out.
