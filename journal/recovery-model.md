# A model of the rule for returning disks

The rule for a store that comes back with an old disk is kept as an executable model, in `internal/model/recovery`. A search
visits every state of a few small clusters that split, merge and change members while disks are restored, cloned and lost. Each
guard of the rule is also taken out in turn, and a test requires the search to break then.
