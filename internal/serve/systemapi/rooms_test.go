package systemapi

import (
	"testing"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/system"
)

// No record may lack room while each kind keeps to its own bound.
func TestRoomsAddUp(t *testing.T) {
	const path, name, numbers, recipients = 4096, 256, 256, 12 << 10
	const pin, job = maxPinName + name + numbers, path + 2*name + 2<<10 + numbers // a job has an owner, an error, and the spans that it lacks
	sum := int(undoTrim.MaxBytes) + keys.MaxKeySize
	for _, room := range rooms {
		sum += int(room)
	}
	sum += 4 * system.MaxPolicyBytes // the policies, their ages, a standby's copy, and the settings
	sum += system.MaxCursorBytes + (system.MaxPins+2*system.MaxBackups)*pin
	sum += 2*system.MaxBackups*job + recipients + path
	if spare := system.MaxBytes - sum; spare < system.MaxBytes/4 { // for the backups' authors, and the entries that an update spares
		t.Errorf("the rooms take %d bytes of %d", sum, system.MaxBytes)
	}
}
