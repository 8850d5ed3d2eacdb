package server

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
)

func TestOnlyInsidersReadTheRecordsAmongChanges(t *testing.T) {
	for role, inside := range map[certs.Role]bool{certs.Admin: true, certs.Node: true, certs.Client: false} {
		for _, records := range []bool{false, true} {
			read := &seampb.Read{Shape: seampb.Read_CHANGES, Changes: &seampb.ChangesQuery{Records: records}}
			if err := permit(&certs.Grant{Role: role}, &seampb.Request{Read: read}); (err == nil) != (inside || !records) {
				t.Errorf("%v, asking for records %t, gets %v", role, records, err)
			}
		}
	}
}
