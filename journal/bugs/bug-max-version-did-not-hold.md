# `node.max-version=1` did not keep the way back open

It was in no release.

**How it showed.** The guide of 9dd52c34 says to upgrade node by node, and to give the new program `--set node.max-version=1` so that the old one can return.
The new program upgraded the folder all the same. The node could then neither speak to its peers nor go back.

**The cause.** A limit below the oldest version that a build runs at was raised to that version, in silence.

**The fix.** With that limit a node refuses a folder of 9dd52c34, untouched, and names the guide. A new or upgraded folder still starts, since it has no way back to lose.

**The test.** `TestMaxVersionKeepsAnOldFolderAsItIs` fails without the fix.
