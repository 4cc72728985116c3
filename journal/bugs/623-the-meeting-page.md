# 623. The meeting page undid a host's decisions, and explained refusals badly

The tests are in `sdk/js/test/hosting.test.ts`. Each failed before its fix.

## A tab was a person

`lantern dev` has no accounts, and its demo needs two tabs to be two people. So the page kept its token in `sessionStorage`, and every new tab was a stranger.
That one fact caused two bugs. A sole host who closed her tab came back as a guest, in a waiting room that nobody could open. A removed person came back as a host.

The browser now keeps numbered *seats* for each room in `localStorage`, and a tab holds its seat with a Web Lock. A new tab takes the first seat that is free.
Two open tabs are still two people, and a tab that follows a closed one is the same person. This also replaced the trick of storing the token only between two
pages, which had kept a copied tab from taking its original's place.

Another browser is still another person. She is no host if the meeting has removed anybody, as was already so if it has a policy.
Giving the role only to the first person would be stricter, but the demo's second tab could then not try the moderator's controls.
A guest who waits now has a Cancel button.

Seats at first kept a role as well as an identity, for a day. Somebody who had once followed an invitation then started her own meeting of that name as a guest, and it had no host.
A renewed token now gets the role on the same terms as a new one.

## "May talk" did not cover a screen's sound

The `screen` grant covers a screen and its sound. There were three ways to silence somebody who shares one.

| Option | Against it |
| --- | --- |
| The room demands `microphone` too for a screen's sound | It breaks apps that let somebody present with sound and no microphone, and changes how logs replay |
| "May talk" takes `screen` as well | It ends a silent presentation, and giving it back may grant what the token never did |
| The sharer's page mutes the sound while `microphone` is missing | It binds only those who use the page |

We chose the third, since the bug is the page's. The manual now says that an app which must silence a client that it does not trust takes both grants.

## With no worker up, the reason was wrong

The report said that a joiner is told that no gateway answers. For a new room we saw another wrong reason: "the cluster has no room for another meeting".
The gateway knows that it hears no worker, and never said so. It now says "no media server can be reached", as the reason for `FULL` and in the `Waiting` of a room
that has lost its owner. The SDK also blamed a missing gateway whenever one closed an open connection, and now tells the two apart.

The first fix asked whether the store lists any worker. It passed against a fake store and failed on real processes, where workers that all die at once stay listed.

## Smaller ones

- **Refusals showed identities and field names.** The room words them for programmers. The page now has its own sentence for each code that a visitor can meet,
  and checks the limit on people before it sends it. The refusal of a removed person no longer quotes her identity, which only she would read.
- **A gap that came before its row was dropped.** In a drain the new owner's media is relayed by the old one, so the gap can be measured before the handoff is announced.
  Whichever comes first now makes the row. Holding signalling back by 300 ms reproduces it.
- **At a phone's width, knocks covered the list of people.** Both were fixed to the same top edge. They now share one container, which wraps on an upright phone.
  At first it wrapped on a phone that lay on its side too, and a long name then put Admit on top of Leave.
