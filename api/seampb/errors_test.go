package seampb

import "testing"

func TestEveryErrorCodeHasAClass(t *testing.T) {
	for code, name := range Error_Code_name {
		if _, ok := errorClasses[Error_Code(code)]; !ok {
			t.Errorf("%s has none", name)
		}
	}
}
