# A command failed after its write had applied

**How it showed.** With standard output on a full disk, `seam add` and `seam transfer` applied their writes and exited with 1, "failure". A script
then pays again. Apart from that, `--escaped` did not apply to `--if-value`, so a value with a zero byte could never be swapped.

**The cause.** The error of printing the result was returned like any other. And `--if-value` was read by itself, not as the arguments are.

**The fix.** Every command that writes data exits with a code of its own, 5, if only the printing failed, and says that the write was applied. Code 4 would
call unknown what is known, and 0 would leave a script with no total. `--if-value` is read as the arguments are.

**The tests** are `TestAppliedWriteDoesNotExitAsAFailure` and `TestDataCommands/keys` in `cmd/seam`. The mutant is `applied-is-no-failure`.

**The cost.** One more exit code.

## A second reader

If the output was a pipe that nobody read, the command still died of `SIGPIPE` after its write, without a word. It now exits with 5 there too, and the test tries both.

## The other commands

The independent test of the clients found that a split, a merge and a backup still exited with 1 if they had worked and could not print. So did the commands that change nodes, restore, salvage and upgrade.
They now all report through one function, and the test tries five more commands.
