# A cursor's feed changed its span as it resumed

An outside test of the clients found it.

A package watched a cursor, which was then dropped and created with other keys. After the next reconnection the same iterator gave the new span's changes, and none of the old one's, with no error.

The packages resumed by the cursor's name. The first response now has the span, and they resume by that. A resumption then needs no first range either.

The tests are `TestFeedAndCursorsOverHTTP`, and each package's "a cursor's feed resumes by its span".
