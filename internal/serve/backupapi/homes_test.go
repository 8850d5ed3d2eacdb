package backupapi

import (
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestJobIsPausedOnlyOnCopies(t *testing.T) {
	homes := []*seampb.Home{{Store: 1, Folder: 10}, {Store: 2, Folder: 20}}
	at := func(store uint64, folder uint32, copied bool) *IdentifyResponse {
		return &IdentifyResponse{Home: &seampb.Home{Store: store, Folder: folder}, Copied: copied}
	}
	type answers = []*IdentifyResponse
	for name, c := range map[string]struct {
		job     *seampb.BackupJob
		answers answers
		paused  bool
	}{
		"a restart":                           {&seampb.BackupJob{Homes: homes}, answers{at(1, 10, false)}, false},
		"one node has moved":                  {&seampb.BackupJob{Homes: homes}, answers{at(1, 11, true), at(2, 20, false)}, false},
		"its nodes are down":                  {&seampb.BackupJob{Homes: homes}, answers{at(3, 30, false)}, false},
		"copies that have restarted":          {&seampb.BackupJob{Homes: homes}, answers{at(1, 11, false), at(2, 21, false)}, true},
		"a copy among new nodes":              {&seampb.BackupJob{Homes: homes}, answers{at(3, 30, false), at(4, 40, false), at(2, 21, false)}, true},
		"an original is back":                 {&seampb.BackupJob{Homes: homes, Error: pausedOnCopies}, answers{at(1, 11, true), at(2, 20, false)}, false},
		"files have no identity":              {&seampb.BackupJob{}, answers{{}, {}}, false},
		"an upgrade in place":                 {&seampb.BackupJob{}, answers{at(1, 10, false), at(2, 20, false)}, false},
		"an upgrade that has moved one node":  {&seampb.BackupJob{}, answers{at(1, 11, true), at(2, 20, false)}, false},
		"an upgrade of copies":                {&seampb.BackupJob{}, answers{at(1, 11, true), at(2, 21, true)}, true},
		"an upgrade of copies, and a restart": {&seampb.BackupJob{Error: pausedOnCopies}, answers{at(1, 11, false)}, true},
	} {
		if paused := onCopies(c.job, slices.Values(c.answers)); paused != c.paused {
			t.Errorf("%s: paused is %t", name, paused)
		}
	}
}
