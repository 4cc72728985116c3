# 52. The meeting page and the example sent what was shown as off, and let the wrong people in

**Found by** a model that used the page as a newcomer, and by one that tested the SDK.

| Showed as | Cause | Fix |
| --- | --- | --- |
| The real camera went out, though the test picture was ticked in the waiting room | The box was read at Join | It is read at capture. The preview runs until the admission, and the fields that the join has taken are disabled |
| A reload turned on what a host had turned off | Only clicks were stored | What the buttons show is stored |
| A double click admitted or removed two people | The next row slid under the pointer | A second click on another row is dropped |
| The removed came back, and somebody who lost her network came back as a stranger | Each token of `lantern dev` had a new identity | A tab renews its token. A renewal keeps the identity and the time of issue, as a later one would lift the removal |
| Typing a locked room's name let one in, as a host | Whoever came with no invitation got `moderate` | Not if the meeting has a policy, or its policy cannot be read |
| Example: two microphones, two cameras for somebody who was silenced, and capture after the end | The buttons followed one publication, once all had resolved | Each source has a record from the press on, and one function stops what may not be kept |
| Example: "being recorded" outlasted the recorder | The page set the notice | The server sets it and takes it back |
| Example: both links in one browser threw the host out | One identity for a cookie | One for each role |
| Example: one request ended the server | `new URL` threw | It answers 400 |

The new test found one more. A recorder that joined just after End began the next meeting, and would have recorded it with no notice. The server now stops a recorder whose meeting has no notice, within a second.
A model that tested the fix found that a screen which a host had muted showed as off, and still sent its sound. Such a share now ends.

**Tests.** `sdk/js/test/door.test.ts` and `examples/meeting/test/buttons.test.js`. All but the one of Back, which found nothing, fail without the fixes. The second file runs under `make test-example`, which CI leaves out.

**Cost.** A first host's token takes one read of the admin API.

**Left.** Under `lantern dev` a new tab is a new person, and a tab that was once a room's host stays one. It has no accounts.
