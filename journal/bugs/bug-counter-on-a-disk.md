# A sync counter on the data's volume passed an old disk for a current one

`--sync-counter-dir` took any folder. Someone who sees each new pod count as a reboot will put it on the pod's volume.
A restore of that volume, without a reboot, brings back the counter with its inode and boot ID, so both guards against copies passed it.
With one peer down and the other behind, the restored node made a quorum, and a current read missed an acknowledged write.

A counter is now opened only on tmpfs or ramfs. Elsewhere the node deletes it and runs without one, so each restart counts as a reboot.
Refusing to start was the other option, but it would stop deployments that are only slower to recover.

`TestCounterOnTheDatasVolumeProvesNothing` plays it. Without the check it failed with `a current read gave "old", though "new" was acknowledged`.
Tests that kept counters in a temporary folder now keep them in `/dev/shm`, and are otherwise unchanged.
