package membership

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFileWithTheOthersSectorsCountsAsMissing(t *testing.T) {
	disk := vfs.NewMem()
	id := &Identity{Cluster: "c", Key: make([]byte, keySize), Founder: 7}
	records := &Records{Cluster: "c", Store: 7, Records: []*Record{{Store: 7}}}
	for name, m := range map[string]message{identityFile: records, recordsFile: id} {
		if err := writeFile(disk, "", name, m); err != nil {
			t.Fatal(err)
		}
	}
	if saved, err := Load(disk, ""); err != nil || saved.Identity() != nil || saved.Store() != 0 {
		t.Errorf("got %v, %v", saved, err)
	}
}
