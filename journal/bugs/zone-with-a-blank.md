# A zone with a carriage return counted as another

**Found by** an outside test of bad input.

**How it showed.** One node's `--zone` was `a` and a carriage return, as a shell gives it from a file with Windows line ends. Ranges got two replicas in zone `a`, and with that down, 7 of 17 took no write.

**The cause.** Only the length of `--zone` and `--machine` was checked.

**The fix.** Both lose the blanks around them, and a node does not start if either has any other character that does not show.

**The test** is `TestNameThatLooksLikeAnotherIsThatOneOrRefused`.
