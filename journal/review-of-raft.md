# A review of Raft, and of what stands on it

It found [a diverged leader that never handed over](bug-diverged-leader-could-commit-nothing.md), and [two ways for a dispute to stick](bug-dispute-stuck-in-a-repair.md).
