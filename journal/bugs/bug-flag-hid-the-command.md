# A flag before the command ran another command

**How it showed.** An independent test of the client gave the clue, from reading. On a real process, `seam --escaped get del` deleted the key `get`, and printed `OK`.
`seam node --force drain remove` and `seam range --yes list recover` also ran their last word.

**The cause.** In looking for the command, cobra takes any flag that it does not know yet to have the next word as its value. The command that it found then read the flag as a switch, and the skipped name as an argument.

**The fix.** A flag before a command's name is refused, unless it is known at that place, has its value after `=`, or takes a value in the command that was found.

**The test** is `TestFlagBeforeACommandNeverRunsAnother` in `cli`, and the mutant is `early-flags`.

**The cost.** None: `seam --escaped get k` was refused before too.

**The attack.** A tester who did not write the fix tried 1,016 placings of early flags, and none chose another command. The 108 command lines of the guides and scripts parse as before.
