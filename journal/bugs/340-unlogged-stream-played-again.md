# 340. A stream that the log had missed was played again after its publisher was back

**Found by** a model that read the replay guard.

**Showed as** 5 frames of 5 shown a second time, in a test of the forwarder. It takes somebody who records a publisher's packets and forges her address.
P4 allows that for a stream that began just before a crash, but only until her first live packet.

**Cause.** Both rules that a live packet brings were applied only to streams that the log had.

**Fix.** Under keys that a crashed owner had, any stream's first packet is refused if its transport-wide number precedes a live one's, and nothing below a first packet is taken.

**Test.** `TestAStreamThatTheLogMissedIsNotPlayedAgainAfterALivePacket` failed before. It was not run on real processes.

**What failed.** The second rule at first took in RTX streams, whose packets come in bursts and out of order, and a lost keyframe was no longer repaired.
And a model that tested the fix lost 33,500 of a publisher's packets after a crash. Her live numbers then seemed to precede the first, and her next microphone was refused with no way out.
The span now follows such a jump, and refusals that go on ask for new keys. `TestANewStreamIsHeardAfterACrashAndALongLoss` failed before.

**Cost.** Two comparisons a packet. After a crash, a layer whose very first packet is overtaken needs another keyframe.

## What is left

Before any live packet such a stream is still taken, and so it is after a crash that is followed by a drain. `TestAStreamThatBeganJustBeforeACrashIsNotPlayedAgain` is expected to fail.
A successor gets the same bytes at the same times from a stream that begins after the crash, so it must treat both alike. These were reasoned, and not built:

| Way | Why not |
| --- | --- |
| Refuse every stream that the log lacks, and ask for new keys | Whoever joined muted would lose her first words and all her tiles after any crash, as in [48](048-unmute-after-a-crash.md), and so would a camera that nobody had watched |
| Hold a stream's first packets until the log has it | A layer must be able to start in a store outage (P7), and a successor cannot know that there was none. One packet also dates a stream too poorly |
