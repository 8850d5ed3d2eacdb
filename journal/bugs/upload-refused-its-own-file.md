# An upload took its own file for another's

**Found by** a review of 0.4, by reading.

**How it showed.** S3 took a data file, and its answer was lost. The library sent the request again, and was told that the name was taken. A few of those in a row ended a backup with "file exists".

**The cause.** Each caller had to know that S3 may have had a request twice, and the one for data files did not.

**The fix.** The upload decides that itself: if the name is refused, and the file has just the upload's length and last part, it has succeeded. No caller has a rule for it any more.
S3's codes for throttling and for an expired token now count as trouble that may pass, as they do in the library.

**The test** is `TestUploadWhoseAnswerIsLostSucceeds`.
