# 1151. The marks of open bugs accepted other failures

**Found by** a model that read the tests and the journal.

**Showed as** nothing yet, but a marked test could have hidden a new bug. In Go it was enough for the symptom to be anywhere in the output, beside a second failure, a data race or a panic. Two symptoms were only "P6 broken" and "P7 broken". vitest's `test.fails` took any exception.

**Fix.** Every report of a marked Go test must now have the symptom, and its process must end as a plain failure does. The two wide symptoms name the client and what she lacks.
In the SDK, `knownBug` wraps the one assertion that the bug breaks, and accepts only its message. Both kinds of mark fail once the test passes. The one skipped test, of a closed Firefox page, had already been [fixed](618-leave-in-a-handoff.md) and runs.

**Test.** `TestOnlyTheExpectedFailurePasses`. The old mark accepts its cases "fails otherwise too" and "then panics".

**Cost.** Go 1.26 prints `t.Log` and `t.Error` alike, so a marked test and its helpers must write their notes to `t.Output`.

**What else was considered.** Marking the assertion in Go too, with no second process. Many marked tests fail inside a shared checker, which would then have had to know of each bug.

**Left.** Known issues that need load or a real browser's timing still have no marked test. [890](890-open-bugs-and-their-tests.md) lists them.
