# An import changed half a surrogate pair into U+FFFD

**Found by** the independent test of the clients.

**How it showed.** `seam import` took a UTF-16 file in which a character had been cut in two, wrote U+FFFD in its place, and exited 0. Two different keys could so become one.

**The cause.** The library's decoder replaces what it cannot read, and has no strict mode. To refuse U+FFFD afterwards would refuse rows that rightly hold it.

**The fix.** The import's own decoder turns half a pair into bytes that are not UTF-8. The row is then refused as any bad one is, by its line and character.

**Elsewhere.** The import and the HTTP API already refused such a half as a JSON escape, and bytes that are not UTF-8, and now have tests of that. In a PEM file it damages its block, which is refused, or lies in a remark.

**The test** is `TestHalfASurrogatePairIsRefused`.
