# 721: `wrong_media` on a starved host, and after two pauses in a row

## On a starved host it was the checker's mistake

**Seen.** Twelve void runs, on a host that withheld up to half of the CPU, counted `wrong_media`. The few examples that a report keeps were all late audio, and nobody had seen the rest.

**Tracing.** We starved smaller runs on five cores, and had the checker write down every violation. With 470 people on HD, a pause, a drain and a kill, it was *not* all late audio.
A fifth was video, and many frames were only 100 to 200 ms old. So we sorted two more runs by when each stream had last been due.

| Kind | Run 1 | Run 2 |
| --- | --- | --- |
| The packet had reached the socket while it was due, or within the second of grace | 3,438 | 3,062 |
| Audio that was captured while it was due, and came 3 to 5 s later | 7 | 6 |
| Captured after it had stopped being due, never due, corrupt, from another room, or played twice | 0 | 0 |

**Cause.** The checker dates a packet by its arrival, but forgot a stream 2 s after it had stopped being due. A generator that was 5 s behind then found no stream for packets that had come in time.
The late audio is as late as those generators were, which also send it.

**Fix** (f51eda31†). The checker keeps the time until which a forgotten stream was allowed, and applies the same rule. Two plots in `TestPlantedBugs` show both sides of it.
A model that had not written the change found it as strict.

## After two pauses it was sound that was really late

**Seen.** In a soak, a worker was paused, and its successor 300 ms later. One listener got five frames of speech that were 1.1 s old, from a talker who had since stopped.

**Cause.** A successor fetches sound from up to 900 ms before its takeover, and took it for a second afterwards. These clients had no standby left, and needed 700 ms to reach it.

**Fix** (a68081e8†). Fetched sound that is 800 ms old when it comes is dropped. In `TestSoundThatWouldBeHeardASecondLateIsNotRetransmitted` it was 1.12 s late.
