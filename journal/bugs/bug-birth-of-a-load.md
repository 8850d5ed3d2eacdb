# A restore failed because a load was born ahead of the clock

**How it showed.** Storm 8000003029 restored a salvage into a cluster whose clocks were 25 s behind the backup, while its nodes crashed. The restore ended with
"the write's birth or date is ahead of the clock". Nothing was lost, and the command could be run again.

**The cause.** A load was given a birth like any write. A birth is fixed by the first attempt that may have applied, and a later refusal of it is final.
So a load whose answer was lost could not be sent to a leader with an earlier time than its caller had heard.

**The fix.** A load is safe to repeat and never looks at its birth, so it now has none, like a step of a session. That seed passes with no other change, and `TestLoadHasNoBirth` holds the rule.
