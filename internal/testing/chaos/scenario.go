package chaos

import "time"

// Scenario is a fixed story that measures something, and whose history is
// judged as a storm's is. docs/testing.md says how to add one.
type Scenario struct {
	Name  string
	Suite Suite
	// Script returns it at full size or, if it is Quick, small enough for every test run.
	Script func(full bool) Script
	About  string
}

// Suite says which tests play a scenario. seam-chaos plays any, at full size.
type Suite int

const (
	// Quick scenarios have a small size, which `make test` plays.
	Quick Suite = iota
	// System scenarios are played by `make test-system`.
	System
	// Manual scenarios take long, or need privileges or cores to themselves.
	Manual
)

// Scenarios lists them all.
var Scenarios = []Scenario{
	// Placement and the size of the cluster.
	{"load", Quick, loadScript, "five nodes take a million keys while they are killed, paused and all restarted"},
	{"spread", Manual, oneSize(spreadScript()), "replicas spread over zones, then machines; a whole machine dies"},
	{"rebuild", System, oneSize(rebuildScript()), "a dead node's replicas are rebuilt after node.dead-after"},
	{"twitchy", Manual, oneSize(twitchyScript()), "with node.dead-after=1s, nodes die and return in turn during archival"},
	{"grow", Manual, oneSize(growScript()), "3 nodes grow to 12, stay still, and are removed down to 3"},
	{"elastic", Quick, elasticScript, "one node grows to seven, shrinks to three and grows again, while disks are restored"},
	{"unheard", System, oneSize(unheardScript()), "a removal through a node that is cut off waits, or reaches the others"},
	{"gatherers", Manual, oneSize(gatherersScript()), "among 14 nodes, those that gather the high-water marks are killed, cut off and paused under current reads"},
	{"heat", Manual, oneSize(heatScript()), "ranges split by load, survive a dip, and merge only once idle"},

	// Five replicas.
	{"five", Quick, fiveScript, "with five replicas, a storm's ranges serve and merge through two dead nodes, one dead and one rebooted, and a lost zone"},
	{"five-ledger", System, oneSize(fiveLedgerScript()), "the ledger fails no request through those, nor while its replicas change from three to five and back"},
	{"policies", System, oneSize(policiesScript()), "a storm in which the number of replicas and the leaders' zone keep changing"},

	// Merges.
	{"fold", Quick, func(full bool) Script { return foldScript(full, false) }, "2,000 emptied ranges merge under load"},
	{"fold-one-down", Quick, func(full bool) Script { return foldScript(full, true) }, "the same with one node of three down, which returns under follower reads"},
	{"scattered", Manual, oneSize(scatteredScript(false)), "ranges on different stores of 9 merge, by hand and by themselves"},
	{"scattered-one-down", System, oneSize(scatteredScript(true)), "the same with a node down that is not yet given up on"},
	{"merge-pause", Quick, mergePauseScript, "the longest pause of a write to a merging range with live keys on both sides"},

	// Nodes that go away.
	{"failover", Quick, failoverScript, "the time for writes to resume after an unannounced death"},
	{"sleepers", Manual, oneSize(sleepersScript()), "4,000 quiescent ranges fail over with one election each, and a return disturbs none"},
	{"rolling", System, oneSize(rollingScript()), "a rolling restart by SIGTERM fails no request"},
	{"upgrade", System, oneSize(upgradeScript()), "nodes of the previous release get this one in turn, under a storm's load, and one goes back (needs Go and git)"},
	{"upgrade-calm", System, oneSize(calmUpgradeScript()), "such an upgrade by SIGTERM fails no request (needs Go and git)"},
	{"upgrade-difference", Manual, oneSize(keptDifferenceScript(true)), "a replica that knows of a difference, and is the wrong one, follows a leader of the previous release (needs Go and git)"},
	{"upgrade-no-difference", Manual, oneSize(keptDifferenceScript(false)), "the same, where the replicas turn out to agree"},
	{"reboot-in-turn", Quick, rebootInTurnScript, "machines are rebooted in turn, each once the last is ready, and no range stops"},
	{"second-failure", System, oneSize(secondFailureScript()), "a machine reboots cleanly before or after another dies, or loses power during the refill, and no range stops"},
	{"deposed", Quick, recorded(outage.deposed), "a client reads nothing stale from a deposed leader, whatever has become of its witnesses"},
	{"one-way", Manual, oneSize(oneWayScript()), "a node that is cut off in one direction loses its leaders"},
	{"zone", Manual, oneSize(zoneScript()), "a zone is cut off and healed, and no range with a majority is called unavailable"},

	// Nodes that are slow but alive.
	{"limp", System, oneSize(limpScript((*run).sendLate, (*run).stutter)), "a node that sends late, and one that stutters, lose their leaders and get them back"},
	{"limp-starved", Manual, oneSize(limpScript((*run).starve)), "the same for a node that shares one core with busy loops"},
	{"limp-disk", Manual, oneSize(limpScript((*run).slowSyncs)), "the same for a node whose syncs take 40 ms (needs strace)"},

	// Nodes that return.
	{"snapshot", Quick, snapshotScript, "a node that was away past log truncation returns by snapshot"},
	{"returns", Manual, oneSize(returnsScript()), "nodes come back with an empty disk or an old one, and no request fails"},

	// Outages of a majority.
	{"restart", Quick, recorded(outage.restart), "two of three serve after one restarts while the third is dead; then all reboot"},
	{"restart-ledger", Manual, withLedger(outage.restart), underTheLedger},
	{"forgetful", Quick, recorded(forgetfulMajority(false, false)), "a node restored from an old copy and a stale node refuse to form a majority"},
	{"forgetful-ledger", Manual, withLedger(forgetfulMajority(false, false)), underTheLedger},
	{"forgetful-reboot", Quick, recorded(forgetfulMajority(false, true)), "forgetful after a reboot, which clears shared memory"},
	{"forgetful-reboot-ledger", Manual, withLedger(forgetfulMajority(false, true)), underTheLedger},
	{"forgetful-wiped", Quick, recorded(forgetfulMajority(true, false)), "forgetful with an empty disk"},
	{"forgetful-wiped-ledger", Manual, withLedger(forgetfulMajority(true, false)), underTheLedger},
	{"forgetful-wiped-reboot", Quick, recorded(forgetfulMajority(true, true)), "forgetful with an empty disk and a reboot"},
	{"forgetful-wiped-reboot-ledger", Manual, withLedger(forgetfulMajority(true, true)), underTheLedger},
	{"alone", Manual, oneSize(aloneScript()), "the last replica that is left answers reads of the past by itself, also after a restart"},
	{"undecided", Manual, withLedger(outage.undecided), "a rebooted node waits for a dead one, which cannot be declared gone, until it returns"},

	// Majorities that are lost for good, under payments, splits and merges.
	{"salvage-reboot", Quick, oneSize(salvageScript(deadAndRebooted)), "one disk dies and another machine reboots, and a salvage and a restore lose nothing"},
	{"salvage-two-of-five", System, oneSize(salvageScript(twoOfFive)), "two die after a third fell behind; only what the report names is lost, and no repeat pays twice"},
	{"salvage-two-of-three", System, oneSize(salvageScript(twoOfThree)), "the same with one survivor; the lost nodes then turn up, and serve no client of the new cluster"},
	{"salvage-merges", System, oneSize(salvageScript(cutOffInMerges)), "the same with a survivor that is cut off while 40 ranges merge under the payments"},
	{"salvage-clock", System, oneSize(withSkew(salvageScript(slowSurvivor))), "the same with a survivor whose clock is an hour behind (needs Go)"},
	{"salvage-three-of-five", Manual, oneSize(salvageScript(threeOfFive)), "the same with ranges that have no replica left"},
	{"salvage-old-disk", Manual, oneSize(salvageScript(deadAndOldDisk)), "the same with a dead node beside an old copy of a disk"},
	{"salvage-old-disks", Manual, oneSize(salvageScript(twoOldDisks)), "the same with two old copies"},
	{"salvage-twice", Manual, oneSize(salvageScript(twoOfFive, twoOfFive)), "the restored cluster loses a majority too"},

	// Backups.
	{"backup", Quick, backupScript, "a backup follows payments and archival while its owners fail; a restore equals a scan, and no repeat pays twice"},
	{"backup-places", Quick, placesScript, "a folder and S3 lose files, fail and are pruned; each backup that is confirmed is restored, and equals a scan"},
	{"backup-partial", Manual, oneSize(partialScript()), "a backup follows payments through two losses of ranges, and a time in between is restored"},
	{"standby", System, oneSize(standbyScript(false)), "a standby follows through kills, full backups and prunes; once opened it equals a scan, and no repeat pays twice"},
	{"standby-place-lost", Manual, oneSize(standbyScript(true)), "the same, opened in the middle of a round whose place is lost"},
	{"archive", Quick, archiveScript, "archivals are cut short beside late writers, in a storm; no acknowledged write is lost, and a feed marks just their deletions"},

	// Threads that are held between two statements.
	{"threads-gate", Manual, oneSize(threadsScript(gateAim)), "a storm that delays reads between their check and their data"},
	{"threads-engine", Manual, oneSize(threadsScript(engineAim)), "a storm that delays the engine's cache, buffers and tables"},
	{"threads-cramped-engine", Manual, oneSize(crampedEngineScript()), "the same with more delays, which never end, and smaller memtables"},
	{"threads-clearing", Manual, oneSize(threadsScript(clearingAim)), "a storm that delays, for longer, the clearing of a replica's data"},
	{"threads-lifecycle", Manual, oneSize(threadsScript(lifecycleAim)), "a storm that delays splits, merges, snapshots and removals"},
	{"threads-fetch", Manual, oneSize(cold(threadsScript(fetchAim))), "a storm that delays reads from the disk, with files dropped from the page cache"},
	{"threads-long-fetch", Manual, oneSize(cold(threadsScript(longFetchAim))), "the same, with longer delays of only the tasks that fetch"},
	{"threads-replication", Manual, oneSize(threadsScript(replicationAim)), "a storm that delays Raft, its log and the workers' rounds"},
	{"threads-transactions", Manual, oneSize(threadsScript(transactionsAim)), "a storm that delays holds, and the reads that must keep clear of them"},

	// Unusual callers in a storm.
	{"wide", Quick, wideScript, "scans and counts of every range stay exact during a storm, on enough nodes to be relayed"},
	{"feed", Manual, oneSize(feedScript()), "a feed has exactly the ledger's acknowledged writes and archival, during a storm"},
	{"feed-copy", Manual, oneSize(feedCopyScript()), "copies that are kept by feeds alone equal a scan at every checkpoint, during a storm with archival and transfers"},
	{"etcd-watch", Quick, etcdWatchScript, "etcd's client watches a storm from any node, and gets each change once, in order, and no half of a revision"},
	{"large-values", Quick, largeValuesScript, "replicas agree although bursts of small writes find large values, during a storm"},
	{"access", Manual, oneSize(accessScript()), "strangers, readers, and limited and revoked certificates get no more than they may, during a storm"},
	{"append-only", Quick, appendScript, "holders of an append-only certificate race to create entries and try to change them, during a storm; each keeps its first value"},
	{"intruder", Manual, oneSize(intruderScript()), "a limited client and strangers attack in one way after another, during a storm, and the others are served"},
	{"forger", Manual, oneSize(forgerScript()), "a limited client sends requests with fields changed at random, during a storm, and neither harms nor reads the others' keys"},
	{"dated-ids", Quick, datedScript, "a dated request applies once, however long after its ID has expired it is repeated"},
	{"spilled-ids", Quick, spillScript, "a request ID applies once through Go, gRPC and HTTP, with any date, before and after its key spills"},

	// Transactions. Every storm has them too.
	{"bank", System, oneSize(bankScript()), "crowded transactions alone, in a storm with the smallest settings"},
	{"bank-load", System, oneSize(bankLoadScript(false)), "seam bench transfers balances its books through a storm"},
	{"cards", Quick, cardsScript, "holds of 128 bits are captured, voided and released beside payrolls, in a storm; a feed over HTTP has just what was answered"},
	{"bank-spread", System, oneSize(bankScript(alwaysSpread)), "bank, while every node coordinates"},
	{"bank-load-spread", System, oneSize(bankLoadScript(true)), "bank-load with a fee, while every node coordinates"},
	{"span-queues", Quick, spanQueuesScript, "transactions queue for spans that are being split and scanned, over prompt links and slow ones"},
	{"dead-coordinators", Quick, deadCoordinatorsScript, "a coordinator dies after each step of a transfer; how long it holds others up"},
	{"held-scan", Manual, oneSize(heldScanScript()), "a current scan misses no transaction that was seen to commit, though its caller is dead and its home paused"},

	// Overload.
	{"hostile", System, oneSize(hostileScript()), "one client cannot fill a node's memory, nor shut the others out"},
	{"costly", System, oneSize(costlyScript()), "nor can it with requests that are small to send and large to hold"},
	{"swamped", Manual, oneSize(swampedScript()), "status names the nodes that refuse a client as overload"},
	{"overload", Manual, oneSize(withinReach(overloadScript(false))), "three times the peak load; with few cores, busy loops slow the nodes until the driver can offer that"},
	{"overload-etcd", Manual, oneSize(starved(overloadScript(true), 12)), "the same through the etcd API, with 12 busy loops so that its client can outrun the nodes"},
	{"overload-etcd-quick", Manual, oneSize(overloadScript(true)), "the same with no busy loops, for a machine with cores enough for that client"},
	{"overload-etcd-crowd", Manual, oneSize(crowdScript()), "8,192 callers at once, through the etcd API"},
	{"overload-starved", Manual, oneSize(starved(overloadScript(false), 12)), "three times the peak, with 12 busy loops on the nodes' core"},
	{"overload-large", Manual, oneSize(largeScript(nativeThrongs)), "thousands of callers of 1 MiB values stay within node.memory"},
	{"overload-large-etcd", Manual, oneSize(largeScript(etcdThrongs)), "the same through the etcd API"},

	// Disks.
	{"disk-hung", Manual, oneSize(hungDiskScript()), "a node whose file system is frozen loses its leaders (needs root)"},
	{"disk-one-full", Manual, oneSize(oneFullDiskScript()), "one small disk fills up, and the others carry on (needs root)"},
	{"disk-all-full", Manual, oneSize(allFullDisksScript()), "full disks refuse writes, take deletes, and recover (needs root)"},
	{"disk-needed", Manual, oneSize(neededDiskScript()), "with one node dead, another's disk fills; reads, deletes and repair go on (needs root)"},
	{"disk-full-start", Manual, oneSize(fullStartScript()), "a node that starts on a full disk answers, stays idle, and joins once there is room (needs root)"},
	{"fsync", Manual, oneSize(fsyncScript()), "nothing is acknowledged on the strength of a failed fsync (needs strace)"},
	{"space", Manual, oneSize(spaceScript()), "deleted data gives its space back, also on a node that missed the delete and on one that restarts"},
	{"kept", Manual, oneSize(keptScript()), "a store that was set aside is not deleted while a range lacks a replica"},
	{"unmended", Manual, oneSize(unmendedScript()), "a storm in which one node's files are damaged again and again, and never mended"},
	{"cold", Manual, oneSize(coldScript()), "a storm on nodes with tiny caches, whose files are dropped from the page cache all the time"},
	{"corrupt", System, oneSize(corruptScript()), "a damaged log, table, snapshot and replica are each found and replaced"},
	{"disputed", Manual, oneSize(disputedScript()), "a replica is wrong while another is refilled, and the dispute is ended as the guide says"},

	// Clocks.
	{"clocks", Manual, oneSize(clockScript(someClocks)), "clocks jump by an hour, both ways (needs Go and the source)"},
	{"clocks-all", Manual, oneSize(clockScript(allClocks)), "the same with every clock at once, so that the cluster's follows"},
	{"expiry", Quick, expiryScript, "keys expire though no node stays up for their life, and never early; at full size, beside a wrong clock (needs Go)"},
	{"clocks-storm", Manual, oneSize(clockStorm()), "a storm with one clock wrong by years, also at start-up, while request IDs expire"},
}

const (
	underTheLedger = "the same under the ledger's traffic"
	neverMerge     = "range.merge-after=1h"
)

func oneSize(script Script) func(full bool) Script { return func(bool) Script { return script } }

func sized[T any](full bool, large, small T) T {
	if full {
		return large
	}
	return small
}

// measure reports one of a scenario's results.
func (r *run) measure(format string, args ...any) { r.note("MEASURED "+format, args...) }

func rounded(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }
