# A write that gave no birth could apply again, however late it came

**Who found it.** It was what [an earlier fix](f11-late-repeats.md) had left.

**How it showed.** By reading: a hand-made write with a request ID and a birth of 0 was taken to be new. If it was on its way while its record expired, it paid twice.

**The fix.** A node refuses it as invalid. Seam's clients have always given a birth. An entry that is in a log already applies as it did.

**The test** is `TestNamedWriteWithoutABirthIsRefused`. It cost nothing.
