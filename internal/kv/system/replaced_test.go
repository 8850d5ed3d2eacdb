package system

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// Release 0.4 changes the jobs, and would leave any other record behind.
func TestOnlyTheJobsSayThatAClusterIsReplaced(t *testing.T) {
	puts, err := new(Copy).PutBackup(&seampb.BackupJob{To: "/place", Replaced: true}, 1)
	if err != nil {
		t.Fatal(err)
	}
	records, _ := Records{}.Apply(&seampb.SystemUpdate{Puts: puts})
	polled, err := Decode(records)
	if err != nil || !polled.Replaced || records.Get(ReplacedKey) != nil {
		t.Fatalf("the records are %v: %v", records, err)
	}
	if saved, err := Decode(polled.ToSave().Under(ReplacedKey)); err != nil || !saved.Replaced {
		t.Error("a store that starts again serves:", err)
	}
}
