# The report names the last people

## The problem

A run of one cell gave percentiles, and its tail was traced by joining the servers' logs afterwards. Those logs do not name standbys, so whether somebody had a pair with her new owner had to be inferred.

## The choices

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Who is listed | The twelve longest gaps of each fault, and of its bystanders, with two at most from one room | A room of 1,500 moves as one, and would fill any list |
| Whether she had a pair | Her socket was handed a check from that address, with no nomination, in the 18 s before the claim | The client's own state would need a hook, and would be the word of the code under test |
| What she waited for | The step that took most of her gap. All the affected are divided in that way too | Twelve examples cannot say how many share their cause |
| A figure for each second | Histograms of five bits, for all groups together | At the usual nine bits and by group, we reckoned 2 MB from each of 140 hosts |

## What it showed

In the first run with it, the three longest gaps of a zone's loss were 3.9 to 4.8 s. All three people were behind the frozen gateways, had no pair, and had been on the worker that was being drained. The claim had come after 345 ms.
It also showed two mistakes of the checker's, which are in [bug 4702](bugs/4702-an-overtaken-packet-counted-as-wrong.md).

Judging 1,340 people takes 0.1 s with it. No rule of the verdict reads these figures.
