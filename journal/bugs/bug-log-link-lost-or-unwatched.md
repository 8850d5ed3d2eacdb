# A log on another disk: a lost link, and a forgotten flag

Both were found by reading. Neither lost a write.

**A lost link.** A copy that skips links, or a move of the log that stops before `ln -s`, leaves a state with no `store/log`. With `--log-dir` the node took that for a new store, and linked an empty log.
That looked like damage, so a sound store was set aside. The node now refuses to start, and says what to link. A new link is synced before the state is made, so no power cut leaves the same.

**A forgotten flag.** A store follows its link without `--log-dir`, but the node then knew of no second disk. It took writes until that was quite full. It also probed only the data's disk,
so a log's volume that was away would have passed for lost sectors. Both now follow the link.

**The tests** are `TestLogThatIsAwayIsRefusedAndNothingIsLost` and `TestLogsDiskIsWatchedWithoutTheFlag`.
