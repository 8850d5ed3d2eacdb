package chaos

import "testing"

func TestOnlyAnIntactValueBecomesItsLabel(t *testing.T) {
	var r recorder
	label := r.newLabel(100)
	value := expand(label)
	if got := newRow(nil, []byte(value), 1).Value; got != label || len(value) < 100 {
		t.Errorf("%q was recorded as %q", value, got)
	}
	for _, damaged := range []string{value[:len(value)-1], value + value, value[:50] + "?" + value[51:]} {
		if got := newRow(nil, []byte(damaged), 1).Value; got == label {
			t.Errorf("%q was taken for %s", damaged, label)
		}
	}
}
