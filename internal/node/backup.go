package node

import (
	"hash/crc32"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/serve/backupapi"
)

// serveBackups has the node take its part in backup jobs.
func (n *Node) serveBackups() {
	others := admin.New(nil, n.clientTLS())
	n.backups = backupapi.New(backupapi.Config{
		Addr: n.addr, System: n.system, Cluster: n.client, Store: n.systemStore, ClusterID: n.clusterID, Version: n.clusterVersion, Folder: n.dataFolder,
		Directory: n.directory, Nodes: n.addresses, Connect: others.Conn, Logger: n.cfg.Logger,
	})
	seampb.RegisterBackupsServer(n.server.ForAdmins(), n.backups)
	seampb.RegisterArchivesServer(n.server.RPC(), n.backups)
	backupapi.RegisterCopierServer(n.server.ForNodes(), n.backups)
	n.wg.Go(func() {
		defer others.Close()
		n.backups.Run(n.ctx)
	})
}

func (n *Node) dataFolder() (home *seampb.Home, copied bool) {
	in := n.instance.Load()
	if in == nil || in.folderID == "" {
		return nil, false
	}
	return &seampb.Home{Store: in.id, Folder: crc32.ChecksumIEEE([]byte(in.folderID))}, in.copied
}

func (n *Node) clusterID() string {
	if in := n.instance.Load(); in != nil {
		return in.members().ClusterID()
	}
	return ""
}

func (s scrape) backups(n *Node, jobs []*seampb.BackupJob) {
	var latest int64
	var age, lag time.Duration
	failing, now := 0, n.timeForAges()
	for _, j := range jobs {
		if latest = max(latest, j.Covered()); j.Follow && j.Latest != 0 {
			lag = max(lag, time.Duration(now-j.Covered()))
		}
		if j.Error != "" {
			failing++
		}
	}
	if latest != 0 {
		age = time.Duration(now - latest)
	}
	s.flag("backup_exists", "Whether the cluster knows of a backup of itself.", latest != 0)
	s.gauge("backup_age_seconds", "How old the latest time is through which some backup has every write, or 0 if there is none.", age.Seconds())
	s.gauge("backup_follow_lag_seconds", "How far behind the slowest following backup is.", lag.Seconds())
	s.gauge("backups_failing", "Backup jobs whose last attempt failed.", float64(failing))
	s.counter("backup_read_bytes_total", "Bytes that this node has read for backups.", n.backups.Copied())
}
