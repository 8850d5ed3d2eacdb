# A coordinator chose a home whose followers could store nothing

**Who found it.** A reading of the code.

**How it showed.** In the simulator, with both followers of one range out of space, its leader offered that range as a session's home although it led sound ones. Every transaction would have waited until the session gave up on it.

**The cause.** A home had only to hear from its majority. A store with a hung or full disk still answers.

**The fix.** A store prefers a range whose healthy members are a majority. It takes another only if it leads no such range, since the coordinator is needed for the deletes that free space. It costs nothing.

**The test** is `TestRangeThatNeedsAFullDiskIsTheLastChoiceOfHome`.
