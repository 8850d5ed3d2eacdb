# A salvage called a span sound although a survivor had heard its disks get further

**Found by** the independent test of salvage. A test of the project had been changed to leave the case out.

**How it showed.** Three voters rebooted on old copies and recorded each other, cut off from a fourth node. All four took part in the salvage, whose report had no doubtful span. The restored cluster lacked an acknowledged write.

**The cause.** Each node worked out alone whether old copies had been taken for sound. The copies knew what they had trusted, and the fourth node how far the originals had got.

**The fix.** Each survivor now gives both kinds of fact, and the plan pools them (`salvage/copies.go`). The rule is the nodes' own, `quorum.Misled`. It cost nothing.

**The tests** are `TestOldDisksAreFoundByWhatSurvivorsKnowTogether` and `TestSalvageDoubtsOldCopiesThatNoNodeAloneKnowsToBeOld`, in which the voters do meet. The mutant is `pooled-proof`.
