# A transaction that read a span for over three seconds was begun again

**Who found it.** It was left by [the fix of endless archivals](bug-archival-never-ended.md).

**How it showed.** Such a transaction took about three times as long as its reading, and its span's keys waited all that time.

**The cause.** A client gives the first try 3 s, so that it can turn to another node. The coordinator gave up then, even if the reading was getting on.

**The fix.** The request also says how much time its caller has in all. Each page that is read puts the try's deadline off, up to that. A try that makes no progress ends as before, and so does that of an older client.

**The cost.** If a caller cancels and keeps its connection, the reading goes on until it ends or the caller's deadline passes.

**The test** is `TestSurveyThatGetsOnHasAllOfItsCallersTime`.
