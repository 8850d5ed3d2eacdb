# Three setups that the manual warns of gave no sign

**Found by** an outside reading of the manual. Each needs more than a guard to be safe, so the limits stay in the manual.

| the setup | the guard | what is left | the test |
| --- | --- | --- | --- |
| Kubernetes uses Seam as its etcd, and loses watch events. | A transaction that puts an object in Kubernetes' protobuf encoding is refused. | Objects that are stored as JSON or encrypted pass. No real API server was run. | `TestKubernetesCannotCreateItsObjects` |
| Nodes on one machine have different `--machine` names, so it gets two replicas and two votes on the time. | Each node gossips a hash of its kernel's boot ID, and `seam status` names those that agree. It spares nodes on loopback, which are a trial's. | Placement still goes by the name, since virtual machines that were cloned while running share a boot ID. | `TestStatusNamesNodesThatShareAMachineUnderTwoNames` |
| The founder's `--join` never named the later nodes, so an old image of its disk can serve alone. | `seam status`, `seam_cluster_join_incomplete` and an alert say so. | One address that no node advertises is taken for a name of several. | `TestStatusNamesAFounderWhoseJoinLeavesOutTheLaterNodes` |

To refuse all keys under `/registry/` would have broken the promise that the etcd API takes any key, and a mirror of a Kubernetes cluster, which does no harm.
