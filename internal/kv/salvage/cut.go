package salvage

import "cmp"

// cutTails is refute for every span that is taken from a cut tail. A later split may have
// divided the Commit's legs, and each half replays the tail for itself. A better supported half is left whole.
func cutTails(parts []examined) (cut bool) {
	support := make([]Support, len(parts))
	for i, p := range parts {
		support[i] = p.Source.Support
	}
	cut = refute(parts)
	for i, p := range parts {
		home := p.Source
		if home.Refuted == 0 {
			continue
		}
		for j, other := range parts {
			if s := other.Source; s.Store == home.Store && s.Range == home.Range && s.Through >= home.Refuted && support[j] <= support[i] {
				s.Support, s.Reason, s.Refuted = home.Support, home.Reason, min(cmp.Or(s.Refuted, home.Refuted), home.Refuted)
			}
		}
	}
	return cut
}
