# Staged tables outgrew the budget

**How it showed.** Seed 17000000016 at "transactions: lock keys in the ranges" broke R13. Three staged files took 38,222 bytes of a budget of 32,768, though only 29,179 had been received.

**The wrong guess** was span deletes, kept by long pins, in the install's table of records. That table held no span delete. It had 1 KB of records, and took 6,056 bytes.

**The cause.** The budget counted what a snapshot receives, not what its files take. Even an empty table takes 5.4 KB, most of it the page of parity, and an install wrote a second one beside the first.
Values that compress had hidden that. The table of records also grows with the replicas that a snapshot subsumes, which no offer can tell.

**A first fix** counted only one seal, and only for an offer's estimate. Its test let two tables of 15 KB into a budget of 30,000 bytes, and went with it.

**The fix.** A snapshot that needs a file reserves an eighth more, and 6 KiB. The table of records is now written where the engine writes its flushes, one at a time, and goes straight into the tree.
The simulator's limit is unchanged.

**The test** is `TestFilesStayWithinTheBudget`. Before the fix its files took 1.4 to 2.1 MB of a budget of 1 MiB.
