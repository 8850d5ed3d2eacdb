# The oracle ordered a scan against a span delete that had deleted nothing

**Found by** `TestStormsWithExpiry`, in seed 81,000,000,003, after other changes had altered its story.

**How it showed.** A span delete of k39 to k50 ended, and a put of k36 then began. A current scan that had begun before both showed the put, at a timestamp before the delete's. The oracle called that not linearizable.

**The cause.** The oracle was wrong. All those keys were absent before the delete, so it wrote nothing, and the scan's check rightly found them unchanged. The scan's keys and values are those of the order delete, put, scan.
The oracle counted a span delete as a version of every key in its span, which a read at an earlier timestamp must precede.

**The fix.** A read need not precede a plain span delete at a key that it surely found absent, if the two were under way together. It must still do so if the key was live or may have been, or if the delete had ended before the read began.
The system is unchanged, and so are the seeds.

**The test.** `TestScanMayMissOnlyASpanDeleteThatFoundNothing`.
