# A new setting spoiled going back

**Found by** an outside test of the operator's tools.

**How it showed.** A setting that was new in 0.4 was changed before `seam upgrade`. Back on 0.3, no setting could be changed, and no backup restored.

**The cause.** The name was stored at the old version, and a change parsed all that was stored.

**The fix.** A change or a restore now drops what the program does not understand, so no later release can do this to 0.5. That one stores no name which 0.4 lacks, and a test holds it to that. 0.3 itself cannot be mended.

**The test.** `TestChange` and `TestReleaseFourKnowsEverySettingThatAClusterCanStore`.

The outside test replaces 0.3 node by node and goes back, which only 0.4 allows. With 0.4 as its old release, it passes.
