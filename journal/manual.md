# A manual that can be read

The manual had grown from 26,000 words to 69,500. Those of comparable projects have 3,000 to 18,500. The aim was 40,000, with no reason, limit, format or upgrade step lost.

We expected to find repetition and narration, and there was some: examples that repeated the quickstart, three lines of labels for each known issue, and tables of builds that no longer exist. But most of the text was already terse.
The larger cause was that it served two readers. An operator needs to know that a verdict's wait follows the worker's stalls. Only somebody who changes `health` needs the seven thresholds.

| Option | Why not, or why |
| --- | --- |
| Shorten every sentence | The text would become telegraphic, and harder still for an outsider |
| Delete the exact rules, and leave them to the code | Some are formats, and many are written down nowhere else in one piece |
| **Give each reader a place** | Chosen |

| Went to | What |
| --- | --- |
| READMEs beside the store, placement, the worker, the recorder, the admin API, the simulator and the SDK | Exact rules, thresholds, stored formats, and every key of a scenario or report |
| `internal/README.md` | The list of packages, and the tests of each promise |
| [Earlier figures](earlier-figures.md) and [overload](overload-figures.md) | Measurements of builds that are not in the history |

So the manual lost 29,000 words, but the repository lost far fewer: most of them moved. `protocol.md` and `limits.md` are as long as before, since each line of them is a format or a limit.

**How it is counted.** All figures here are those of `wc -w README.md docs/*.md`, which counts each bar of a table and each dash of a list as a word. When that gave 42,100, 38,200 of them had a letter or a digit.

**The reader's test.** A model that had read only the README and the manual made one change to the rules of rooms and one to forwarding, each with a test that failed first, in under five minutes.
It looked in vain for the lock, for the files that choose a tile's layer, and for the names of the two rigs. [Contributing](../CONTRIBUTING.md#where-a-change-goes) now has those.
