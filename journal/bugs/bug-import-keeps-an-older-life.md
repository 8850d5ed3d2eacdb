# An import of half an archive kept a key's older value

An outside test of the operators' tools found it.

`seam archive cat | seam import -` was run again after `cat` was killed. The key at which the pipe had broken kept the value of its first archival, since an import replaces nothing.

`rows.Read` holds a row until it knows that the next has another key. It wrote that row even after a bad line. It now drops it.
That alone leaves the pipe that breaks exactly between two lines, which looks like a clean end. So `cat` marks each line that another of its key follows, and an input may not end with one.

The test is `TestInputThatIsCutShortGivesNoEarlierValue`, which cuts at every byte.
