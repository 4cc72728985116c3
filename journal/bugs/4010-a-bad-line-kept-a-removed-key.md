# 4010. One bad line kept a removed key working

**Found by** three models that tested keys as operators use them.

**Showed as** `remove-key` saying "Removed" while gateways went on accepting the key, once `app.keys` had any line with a mistake. A retired key of the cluster stayed too. A first `app.keys` that the gateway's user could not read was ignored with no word.

**Cause.** A folder was read as a whole, and any error kept the whole last reading. The comparison that looks for changes took an unreadable file for an absent one.

**Fix.** A bad line costs only its own key, in all three files of keys, at a start and at a reload. Each file is taken by itself, so one that cannot be read holds back no other. Each problem is logged once and counted in `lantern_credentials_problems`, which has an alert. `add-key` and `remove-key` name the bad lines.

**Options.** A file that cannot be read could lose all its keys. But a copy that is under way, or a shortage of file descriptors, would then shut every customer out, and cost calls their sealing keys. So its last reading stays, and the alert pages. `rotate` still refuses a folder with a bad line, since it writes the files again and would drop that line.

**Tests.** `TestABadLineKeepsNoRemovedKeyWorking` and `TestADamagedFileHoldsNoOtherFileBack` in `credentials` failed before. `TestAFirstFileOfAppKeysThatCannotBeReadIsCounted` checks the metric.

**Cost.** While a problem lasts, the folder is parsed once a second.
