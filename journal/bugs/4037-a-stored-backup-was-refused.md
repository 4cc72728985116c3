# 4037. A stored backup was reported as refused, and a bucket's secret was cut

**Found by** two models, of which one lost the answers of a bucket, and one typed its secret.

**Showed as** "exists, and a backup replaces no file" for a backup of over 16 MiB that had just been stored. And `Winter#2027-for-backups` in `--s3-credentials` signed requests as `Winter`, for recorders too.

**Cause.** The repeat of an upload's last request finds the file there, and only small files were then compared. The S3 library's reader of that file takes any `#` or `;` for the start of a comment.

**Fix.** The command compares the stored bytes with its own. We read the file's keys ourselves, and only a sign after a space begins a comment. A profile with no secret of its own, as with `credential_process`, still goes to the library.

**Tests.** `TestABackupReplacesNoFileAndKnowsItsOwn` in `cmd/lantern`, and `TestASecretIsReadWholeAndAfresh` in `recorder/storage`. Both fail with the old code put back.

**Cost.** One read of the backup, in that rare case.
