# A page lost its timeout to the retries for another

**Found by** the independent test of [the fix for timeouts](bug-timeout-of-each-request.md), as a lead.

**How it showed.** With a timeout of 1 s, `Pages` gave up after 0.4 s of retries for one page. A later range had been away for 0.6 s while the caller was busy with the page before. No answer was wrong.

**The cause.** Each page sets the time spent on retries back to nothing. A request that had been sent ahead wrote its own time there afterwards.

**The fix.** Each page begins a new count, and a request adds only to the one under which it began.

**The cost** is one allocation for a page.

**The test** is `TestRetriesForALaterPageUseUpNoOtherPagesTimeout`.
