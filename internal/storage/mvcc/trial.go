package mvcc
import ("os";"strconv";"fmt";"sync";"github.com/cockroachdb/pebble/v2")
func trial(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("SEAM_TRIAL_"+name)); err == nil { return n }
	return usual
}
var trialMu sync.Mutex
var trialBytes = map[string]uint64{}
func noteTrial(info pebble.CompactionInfo) {
	trialMu.Lock(); defer trialMu.Unlock()
	for _, t := range info.Output.Tables { trialBytes[fmt.Sprint(info.Reason[:3], info.Input[0].Level, ">", info.Output.Level)] += t.Size }
}
func (e *Engine) Trial() string {
	m := e.db.Metrics()
	trialMu.Lock(); defer trialMu.Unlock()
	for k := range trialBytes { trialBytes[k] >>= 20 }
	s := fmt.Sprint(trialBytes)
	clear(trialBytes)
	for _, l := range m.Levels { s += fmt.Sprint(" ", l.TablesSize>>20) }
	return s
}
