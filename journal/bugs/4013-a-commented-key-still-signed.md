# 4013. A key that was commented out still signed admin tokens

**Found by** a model that edited `app.keys` by hand.

**Showed as** a key with `;` or `//` before its name, which refused LiveKit's tokens and so looked dead, while an admin token with no `kid` still got 200.

**Cause.** Any word was a name, so the key was only renamed.

**Fix.** A name begins with a letter, a digit or an underscore, and does not end with a colon. Any other line is left out and reported, as in [bug 4010](4010-a-bad-line-kept-a-removed-key.md). `remove-key` fails, after removing the line, if the same secret remains under another name.

**Not done.** The report proposed a short list of allowed characters, and refusing a secret that is there twice. Either would have shut out keys that work today, such as `app@prod`, or one secret for two prefixes.

**Tests.** `TestAKeyThatIsCommentedOutStopsWorking` in `credentials` failed before. `TestRemovingAKeyNamesAnotherWithItsSecret` is new with its rule.

**Cost.** None.
