# 622. The example app mixed up people, and said what was no longer true

Each symptom has a test in `examples/meeting/test/buttons.test.js`, and each of those failed before its fix. The example's tests had never been part of
`make test`, which is how these lasted. All but the two-minute meeting now are, and the example is linted.

**"Admit Bob" let in Cy.** An identity came from the browser's cookie alone, so two tabs were one person with two names. The second tab's join replaced the
first in the waiting room, and the host still saw the first name. The identity now comes from the cookie and the name.
An id in each tab's `sessionStorage` was the other option. A copied tab copies that too, and a role would not outlast a closed tab.

**"This meeting is being recorded" outlasted the recorder.** The server took the notice down when its recorder exited, but not when the server itself was stopped,
and Ctrl-C stops both. It now stops the recorder, takes the notice down, and only then exits. A server that was killed outright cannot do that, so the next one
removes any recorder that is left, and then takes the notice down. Taking it down without the removal would have been false in the worse direction: nothing stops
the recorder of a server that is killed.

Making the recorder a visible participant would have deleted the notice altogether. But a visible participant keeps a meeting going after everybody else has left,
and a killed one stays in the roster for 30 s. Between a crash of the server and its next start the notice can still be stale. Only a wish that is kept in the
room's log can mend that.

**Back left a ghost for 32 s, and End left the buttons.** The page now leaves on `pagehide`, and hides the whole meeting when the room closes.
Before, each part had to clear itself, and only one did.

**Found on the way:** "Silence" left a shared screen's sound playing, as on [the meeting page](623-the-meeting-page.md).
