# 393. A refused join gave its sender's resumes a new allowance

**Found by** reading, by a model that tested what a client can cost.

**Showed as** nine connections of one sender, where eight are allowed. Each refused join could bring new bursts of connections, messages and bytes ([45](045-one-token-takes-a-gateway.md)).

**Cause.** A gateway knew a sender by the secret of her last join, whatever became of it. A resume with the secret that still held then counted as a stranger's.

**Fix.** A join's secret becomes its sender's when it is attached.

**Test.** `TestARefusedJoinBringsHerResumesNoNewAllowance` failed before. It was not run on real processes.

**Cost.** A lock at each join's first `Attached`.
