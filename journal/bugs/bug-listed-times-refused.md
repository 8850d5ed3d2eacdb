# A restore refused the times that backup list printed

**Who found it.** The independent test of backups.

**How it showed.** `restore --at` refused the clock time under FROM. For a lone full backup, neither clock time worked.

**The cause.** They were cut to seconds.

**The fix.** The list and the refusal print them to the nanosecond.

**What it costs.** The columns are wider.

**The tests.** `TestRestoreTakesTheTimesThatListPrints`.
