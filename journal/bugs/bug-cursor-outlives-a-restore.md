# A cursor outlived the restore that took its history

An outside test of the clients found it.

A reader created its cursor between `seam init` and `seam restore`. The cursor was then listed as live, but every copy and watch at it failed as too old, until somebody dropped it.

The restore raised each range's threshold, and left the record of the cursors alone. The update that announces a restore now has them all lapse.

The test is `TestRestoreDropsEarlierCursors`.
