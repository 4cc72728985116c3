# 1091. Starved runs reported `wrong_media`

**Found by** models that measured the fleet and recovery. A report keeps only a few examples, so the rest of over 40,000 had never been read.

**Tracing.** A patched generator wrote out every finding, and in later runs the time at which each publisher's datagrams had really left. It played a tenth of `many-faults` on three starved cores, for some 4,000 findings.
None was a corrupt payload, or one of another room or track. They were of three kinds.

| Kind | Cause | State |
| --- | --- | --- |
| Sound that was 3 to 4 s old at a takeover, and once played a second time | The successor fetched it, and dated it afresh | Fixed as [bug 1510](1510-old-sound-was-fetched-after-a-pause.md). That code is newer than the first reports |
| Media that came over a second after its source had stopped, having waited in the generator's own emulated network | The checker allows for a late capture, but not for a late release from that queue | Left. Those runs are void, and an excuse would weaken the checker |
| Other media that came 1 to 10 s late | Not traced. Repairs that a starved client asked for late would look like this | See below |

After the fix of bug 1510, eight runs had seven findings in all. Three had waited in the generator. Four were sound that was 1.05 s old, while all eight servers shared 60% of one core.
Those runs starved the generator less than the earlier ones did. A ninth, which left it a fifth of a core, had 606, and they were not sorted.

**Wrong guess.** We expected the generator's queue to explain them all. It explains about two thirds of the 2,100 findings for which we had those times.

**Cost and test.** See bug 1510.
