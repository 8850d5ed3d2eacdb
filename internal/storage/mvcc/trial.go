package mvcc

import (
	"fmt"
	"github.com/seamkv/seam/internal/storage/trialspan"
	"os"
	"strings"
	"time"
)

// trial is this node's part of SEAM_TRIAL, such as "64,512,runs".
var trial = func() string {
	for i, t := range strings.Split(os.Getenv("SEAM_TRIAL"), ",") {
		if strings.Contains(strings.Join(os.Args, " "), fmt.Sprint("--machine node", i+1)) || t != "" && strings.HasSuffix(os.Args[0], ".test") {
			return t
		}
	}
	return "runs"
}()

var trialAt time.Time

func (e *Engine) trialReport() {
	dir := os.Getenv("SEAM_TRIAL_OUT")
	if dir == "" || time.Since(trialAt) < 4*time.Second {
		return
	}
	trialAt = time.Now()
	if _, err := os.Stat(dir + "/lines"); err == nil {
		trialspan.On.Store(true)
	}
	m, g := e.db.Metrics(), &e.gathering
	s := fmt.Sprintf("val %d n%d w%d dead %d spared %d zomb %d L0x%d", e.values.Bytes()>>20, e.values.Count(), e.values.WrittenBytes()>>20, g.dead.Load()>>20, g.spared.Load()>>20, (m.Table.ZombieSize+m.Table.ObsoleteSize)>>20, e.sublevels())
	for i, l := range m.Levels {
		if l.TablesCount > 0 || l.TableBytesCompacted > 0 {
			s += fmt.Sprintf(" L%d %d/n%d/i%d/c%d", i, l.TablesSize>>20, l.TablesCount, l.TableBytesIngested>>20, (l.TableBytesCompacted+l.TableBytesFlushed)>>20)
		}
	}
	s += fmt.Sprintf(" wal %d direct %d blocks %d slow %d fl %d\n", m.WAL.BytesWritten>>20, e.directReads.Load()/1000, e.tables.BlockReads()/1000, e.lookups.Load()/1000, e.flusher.count.Load())
	_ = os.WriteFile(dir+"/"+e.dir[strings.LastIndex(e.dir, "node"):][:5]+".m", []byte(s), 0o644)
}
