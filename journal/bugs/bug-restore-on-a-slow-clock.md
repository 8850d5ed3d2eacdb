# A cluster restored on a slow clock reused the lost past

**How it showed.** A second reader compared `salvage-clock` with the test that it replaced. In the old one, the slow machine went on to serve. In the new one it was only salvaged, and the new cluster had good clocks.
With the old schedule, a key's next version was 21 s before one that had been acknowledged and lost. A read at the lost write's time was "in the future", and would later have got another value.

**The cause.** History began after the files' latest timestamp, and after the new cluster's clock. Lost writes are later than the first, and may be later than the second. The time of founding, which refuses dated repeats, was too early as well.

**The options.** The manifest could carry the time of the salvage. But a wrong clock would then be in the files for good. Recovery in place took the command's clock as a second opinion, and that was chosen again.

**The fix.** History begins no earlier than the clock of `seam restore`. If that is over a minute ahead of the cluster's, the command refuses. Clocks that are all behind alike still go unseen, as before.

**The test.** `TestRestoreRefusesTheLostPastWhateverTheClock` was seen to fail without the fix, with clocks that were 40 s and an hour behind.
