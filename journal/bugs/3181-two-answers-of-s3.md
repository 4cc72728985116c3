# 3181: two answers that S3 may give were misread

**Found** by [reading the recorder against S3's API model](../specifications.md). Neither was seen on a server, and neither loses a recording's parts.

| S3 says | What the recorder did | Fix | Test |
| --- | --- | --- | --- |
| A directory bucket lists its objects in no order | It joined a file's pieces in the order of the list, found a gap, and could never finish | Every list is sorted | The tests' bucket now gives each page backwards, which failed two tests |
| The end of a multipart upload may answer 200, and have its error in the body | A failed condition in such a body was not taken to mean that another recorder had made the file, so finishing failed and began again | The error's code counts as well as the status | `TestAnUploadThatIsRefusedAfterA200FindsItsFileThere` |

No directory bucket was tried, so they may differ in other ways.
