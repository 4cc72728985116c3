# 4645: video could stay late for over a second after a link had fallen

**Found by** a model that played 1,000 seeds of `TestDownlinkFallsAndComesBack`. Two failed. [Another fix](4154-a-newcomers-sound-waits-behind-her-tiles.md) then changed what each seed draws, and brought one among the 200 that CI plays.

**Showed as** tiles that had no usable frame for over 2 s after a fall from 5 Mbit/s to 1.

**Causes.** The brake's trial went on after the pacer had given all three tiles up, until its ramp had built a second queue. The estimator then waited for that queue twice: once as the brake's debt, and again by halving its pace on feedback about packets from before the cut.
The lowest layers began behind both waits, over 400 ms late, and the link had little to spare for catching up.

**Fix.** A trial in which video is given up has shown an overload. After one that a surge has shown, only packets that were sent since then can slow the pace further.

| 1,000 seeds, each with and without temporal layers | Failures |
| --- | --- |
| Only the pace is mended | 4 |
| Only this: no camera starts while the queue drains. Not kept | 4 |
| Only the trial is ended | 1 |
| The pace and the trial | 0 |

**Test.** Seed 150 of `TestDownlinkFallsAndComesBack`.
