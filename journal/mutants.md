# Mutants that survive renames

## The problem

A mutant is the product with one rule left out, and a test shows that a promise then breaks ([simulation.md](simulation.md#does-it-have-teeth)).
Each of the 101 mutants named a file, a piece of its text, and the text to put in its place. So a mutant broke whenever its line was reworded, although the rule had not changed.
Three commits in one round did little but follow moved or renamed code. The next step was to split `internal/worker` and `internal/room` into packages and rename much of them, which would have broken nearly all.

Nothing in the source told a reader that a promise depended on a line. The quick check only searched for the text, so a mutant that no longer compiled went unnoticed until the slow run.

## The options

Only the last was built. We judged the others by going through all the mutants, and asking how each would be written.

| Option | Why not |
| --- | --- |
| Keep the text, and rewrite the table with each rename | A tool that renames identifiers does not look into strings, and a move needs an edit by hand |
| Match the shape of the code, with any identifiers | A shape such as `if a > b` is everywhere, so it still needs an anchor. A split turns `x` into `pkg.X` and fields into methods, which changes the shape |
| A switch in the product, such as `if !mutant.Off(rule)` | The compiler and renames would follow it, and one binary would serve all mutants. But it puts some 130 branches for tests into the code that keeps the promises |
| Generate mutants for every condition | Most would be harmless or slow to judge, and none would say which promise a rule serves |
| A directive that holds the edit, such as `//mutant: drop operand 2` | Readers of the product would have to learn a small language. A count of operands goes wrong silently when a condition is reordered |
| A block comment just before the expression | It is exact and needs no line breaks, but it cuts up the conditions that are hardest to read already |
| **A name at the end of the line, with the edit in the table** | Chosen |

## The design

`//mutant:name` stands for the last expression before it, or for the statement that begins on its line. An operand in the middle of a condition gets a line break after it, so nothing is counted.
The table says what to do there: `True`, `False`, `Zero` or `Skip`, or a template. A row refers to its schedule as a Go function, so a rename of the test reaches it too.

We first expected those four edits to be enough. They cover most mutants, but the others replace a rule with a plausible wrong one, such as sending a retransmission on the media stream.
Those need to name something. A template can therefore use the marked code, a parameter of its function by number, and the code at another marker.
A few templates name protobuf fields, which are stored data and keep their names. Exactly one names a field of the product, `End` of a stored room.

`make check-mutants` now applies every mutant, and type-checks the packages that it changes with `go/types`, against the export data from `go list`. That takes 4 to 8 s on three cores, where compiling each mutant takes several seconds.
It also fails for a marker that no mutant uses, or that appears twice.

## How we checked it

**The product is the same.** With markers, white space and commas taken out, 53 of the 54 changed files equal their old text. In the other, two statements were each split in two.

**Renames and moves.** In a scratch copy, a small `go/types` program renamed every unexported identifier in the nine packages that have markers, which was 77,145 occurrences, and all 301 of their files. One package also moved to another directory.
The quick check passed with no edit, and the three mutants that we then ran broke their promises. The old table failed at its first missing file.

**No mutant is weaker.** Most new edits give the same program as the old ones. For seventeen that are written differently, we ran both, and compared the first broken promise and the number of random schedules that fail.
All now break the same promise in the same number of random schedules. Three differ in which of their test's cases reported first.

That comparison caught two mistakes. We had simplified "a Sync repairs a lost Assign" to a `Sync` that assigns nothing. It was still caught, but at second 0 and in 23 of 40 random schedules, against second 4.485 and 2 of 40 before.
The simulation's rooms get their first owners by a `Sync`, so that mutant showed nothing about a lost `Assign`. It has its old condition back.
And "one version too high" for a new room also broke upgraded clusters, in 13 random schedules against none. A mutant that is caught more easily is a weaker test.

## A mutant that had lost its teeth

The full run took 35 minutes of CPU, and caught 111 of the 112 mutants that there were then. "The log says who may have media" was caught in the last release, and now passed its schedule.
The rule had not gone. The simulation's rooms used to stay at an old version, and now rise to the present one, in which a participant's keys tell the log the same. So the schedule no longer needed the entries that the mutant left out.
That mutant now leaves out both. A new schedule has somebody fall silent and come back before a crash, which only such an entry records, and it has a mutant of its own.

## Rules that had no mutant

We read the new code for final answers, saved rooms, space and generations, and tried fifteen more mutants. Eleven are caught by schedules that existed, and are now in the table.
The other four break nothing in the seeded simulation. Its restores are scripted, with no media, no gateway and no worker of the previous release. We saw a unit test fail for each.

| Rule | Test that fails without it |
| --- | --- |
| A drain keeps its epoch's upper half | `TestEpochsAfterARestoreOutrankThoseThatWereLost` |
| Only the low half leaps until the upgrade is finished | The same |
| An old worker that heard of a lost commit has its rooms claimed again | `TestARoomIsClaimedAgainOnlyIfItsOwnerIsAheadOfItsLog` |
| A ticket from a lost epoch has its room claimed again | `TestATicketForALostClaimHasItsRoomClaimedAgainOnce` |

## What it costs

- The product has some 130 markers, and is about 40 lines longer for the line breaks. `internal/mutate` has about 420 lines, and no server links it.
- A marker can end up after another expression of the same type, if somebody joins lines or adds an operand at the end. The quick check cannot see that. The mutant's own run can, if it is then no longer caught.
- Six templates use a parameter by its number, and a few borrow code from another function, which works while the two name their receiver alike. The quick check reports a mismatch of names or types.

## Three more that had lost their teeth

The table had grown to 282 mutants without a whole run. The first one found these alive. In each the rule was still needed, and a later change had taken the schedule's premise away.

| Rule | Why its schedule passed | The new schedule |
| --- | --- | --- |
| A stalled worker falls silent | Whatever has waited 400 ms at the socket is now dropped by its age, and the pause was 2 s | A pause of 350 ms, of an owner that nobody can tell of its successor |
| A stalled old owner drops what was relayed | The drain now began a second after the script had asked for it. The client who was to need the relay had been away for 300 ms, and was back | She leaves at the claim |
| Changes are refused in an outage | A gateway refuses first attempts itself, so the owner's rule is for retries. The schedule also keeps a client away for its whole outage, and no answer is due while the world is that unsettled | A short outage, in which a client repeats a request |

The first of those schedules lost its mutant again within two hours, as other changes moved the takeover by some milliseconds. It now tries five moments, of which four catch it.

Our first guess for the first two was that the zombie now hears of its successor before it sends. Hiding it from everybody changed nothing. A print of what it did on waking showed both causes.

Each mutant also played 40 random schedules, to log how many of them fail. That asserted nothing, and now needs `-mutant-seeds 40`. Mutants are built without optimization, since most of their time goes into the compiler.

A fourth, "a candidate waits for distant votes", survived by luck. Raft draws its timeouts at random, and the test caught the mutant in five of six further runs. A mutant of that table now gets up to three runs.
