# 1117. The meeting page misled

**Found by** a model that tried the page and the quickstart as a new user would.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A guest waited for a server that had stopped | Only a call has the state `reconnecting`. The Go client also stopped watching a join once it was a guest's | After 5 s the SDK gives `waiting` with the reason `unreachable`, and Go calls `OnWaiting` |
| After a restart, nobody was told that the lock had gone | A rejoin looked like any reconnection | A banner names each rule that a rejoin finds missing |
| Mic and Camera showed as on during the browser's prompt | A switch counts as on from the press | After a second without the device it shows as neither, with a hint |
| A refused camera was not explained after a reload | The refusal was saved as her choice | A device that fails leaves the choice as it was |
| After a removal or a denial, every new tab was refused as "removed" | That is [meant](623-the-meeting-page.md), but nothing said so | The page names both causes, and says how to join as somebody else |
| The next person in the emptied room was no host | Any removal withheld the role | It does so only while somebody is in the room |
| With no worker up, the panel named a dead one, and a joiner had a blinking banner and no way out | The panel went by the last owner, and each refused try ended the wait | The panel says "none", the banner stays between tries, and any join can be cancelled |
| The quickstart's app was silent when the camera was refused | It caught nothing | It shows the error, and lets her try again. The example app now shows a failed request of its token |
| Long names of talkers covered tiles on a small phone | The line wrapped | It is cut short |
| Knocks covered the panel's heading | They lay over the whole window | They lie over the stage |
| A banner about a device stayed for the whole call | It had no button | It can be dismissed |
| A full room had a "limit of 1 participants" | The message assumed a plural | It has a singular, and is otherwise worded as in the release |

**Tests.** `test/notices.test.ts`, "a guest is told while no gateway answers" in the SDK, and `TestAGuestIsToldWhileNoGatewayAnswers`. The row on workers and the last have no test.
