# What did Seam need to run in containers?

An audit of 9dd52c34 played containers with processes and a proxy, and found six mismatches. One was [a wrong answer](../bugs/bug-counter-on-a-disk.md).

## Joining

The guide suggested a Kubernetes Service as `--join`. That leads only to ready pods, and no node is ready before it has found a peer, so a cluster that restarted at new addresses never formed.
Making `/readyz` pass sooner would send clients to useless nodes, and let a rollout reboot two at once. So the program is unchanged, and the manifest names pods through a headless Service that ignores readiness.
It lists three pods and not the Service's own name, which can lead a node to itself.

## Replaced pods

| option | verdict |
| --- | --- |
| the counter on the data's volume | wrong: it is restored with the data |
| an `emptyDir` in memory | lasts through a container's restart, but not a pod's replacement |
| the host's `/dev/shm` | needs no init container, but shows the pod all of the host's shared memory |
| the host's `/run/seam` | chosen; an init container with only `CAP_CHOWN` hands it over |

The note that names the counter's folder now also names the boot, so a node can say that its counter went without a reboot.

## Stopping behind a proxy

`TestRollingRestartsBehindAProxyFailNoCall` restarts three nodes nine times behind nginx 1.22, which opens a connection for each of about 700 puts a second. All ran on two cores.

| | puts that failed with 502 |
| --- | --- |
| before: a stopping node accepted connections and closed them | 273 of 8,647, in one run |
| close the port first, and serve every connection that was accepted | 3 of 40,080 in four runs, all at one stop; at least one of four earlier runs failed too |
| also drop SYNs by a socket filter until the backlog is empty | 0 of 74,269, in ten runs |

The second row looked like enough. But Linux resets the connections that it has set up and the program has not yet accepted, and the proxy has by then sent its call.
The filter costs a stop 20 ms for each port, and a caller who arrives in that time waits a second to be refused. A multipath socket takes no filter, so listeners are plain TCP.
A flag that delays the stop was not built: nginx has no active health checks, and Kubernetes has `preStop`.

## A log that nobody reads

A write to a full pipe held the logger's lock, and so every loop that logged, while `/readyz` passed. A closed pipe killed the node by SIGPIPE.
Failing `/readyz` would be truthful, but one collector serves many nodes. So lines wait in a queue of 1 MiB, and later ones are dropped and counted.
A wholly asynchronous log would lose the lines before a crash, so a line that finds the queue empty is waited for, up to 10 ms.

## Memory, processors and overlayfs

- `node.memory` is lowered to three quarters of the least of RAM and the cgroup's limit, whether or not it was set. Only warning of a set value would leave all three replicas to be killed together.
  The limit comes from `automemlimit`. No node was run in a small cgroup.
- Under a CPU quota the two spare processors are left out. That is by reading, and was not measured.
- `cachestat` calls every page absent on overlayfs. It is now believed only once it has called some page present, which needs no probe.
