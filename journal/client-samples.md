# Samples without a time or a level, and a true gap

## Times

A Go program that looped a clip, or never set `Sample.Time`, sent timestamps that went back or stood still
(`TestTimestampsRiseWhateverTheSamplesSay`: "frame 3 is -1920 ticks on, want 960"). An error would be honest, but both are reasonable
things to write, so the client repairs them. Video follows the clock. Sound follows each Opus packet's own length, since the writer's
jitter would become gaps, unless 200 ms more than that have passed. Each layer has its own offset: with one for the track, a layer that
lags behind at the end of a clip would push the others a whole clip ahead.

## Levels

On the wire 0 is the loudest, so three bots that left `Level` out shut out a real talker. The client has no decoder to measure with. Digital
silence takes 3 to 8 bytes, which tells it apart. Anything else is sent as -50 dBov: the quietest that counts as speech, so it is heard in a
free slot and loses to anybody whose level is known.

## The gap

Both clients reported 139 ms for a freeze of 5.7 s (`TestTheGapIsThatOfTheSlowestStream`). Go took the first packet of any stream. The SDK gave up
on a stream after 3 s, guessing that it had ended. The feed says when one has, so both now wait unless it was muted, unpublished or
unsubscribed. A picture that is not back in 30 s counts as 30 s. Sound that never returns is left out, since a talker may stop without muting.
One that stops just at a handoff and speaks again within 30 s is counted as a gap: we prefer that rare error to hiding a real one.
Sound is not awaited if the last `Talkers` was empty: see [bug 98](bugs/098-false-gap.md).
