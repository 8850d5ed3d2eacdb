# A reader could fill a range's list of fences

**How it showed.** A reader that was limited to one prefix kept 1,024 fences in a range. Another client's current scans of other keys, across that range and the next, were refused with
"too many scans have fenced it", in one run until their five seconds ran out.

**The cause.** The list is not divided by certificate, and a fence that found it full was refused.

**The fix.** Such a fence is answered, and is not listed. The fences that fill the list keep the writes out, and no answer depends on a fence: the seal is the proof.

**The test** is `TestLimitedReaderCannotHaveAnothersFenceRefused`, under the tag `system`.

**What it cost.** If the listed fences all lift before an unlisted one's seal, and a write comes between, that scan needs another attempt.
