package coordinator

const (
	// A round takes in transactions until this many are under way, or they have this many bytes. With
	// small values those fit in one batch, so that none is left holding its locks through a Commit.
	mostActive      = 4 << 10
	mostActiveBytes = batchBytes - batchBytes/16
	// One that has lingered takes a part of a place.
	lingeringPerPlace = 4
	// Whatever the others take, each share may have one of so many parts of that room.
	roomParts = 16
)

// room is what the active transactions take, in all and by share.
type room struct {
	all    usage
	shares []usage
}

type usage struct {
	share uint16
	// places counts lingeringPerPlace for a whole one.
	places, bytes int
}

func (r *room) of(share uint16) *usage {
	for i := range r.shares {
		if r.shares[i].share == share {
			return &r.shares[i]
		}
	}
	r.shares = append(r.shares, usage{share: share})
	return &r.shares[len(r.shares)-1]
}

func (r *room) empty() { r.all, r.shares = usage{}, r.shares[:0] }

func (r *room) take(share uint16, places, bytes int) {
	for _, u := range [...]*usage{&r.all, r.of(share)} {
		u.places, u.bytes = u.places+places, u.bytes+bytes
	}
}

// isLeft reports whether there is room for anybody.
func (r *room) isLeft() bool { return r.all.isUnder(1) }

// admits reports whether there is room for a share's next transaction.
func (r *room) admits(share uint16) bool { return r.isLeft() || r.of(share).isUnder(roomParts) }

func (u *usage) isUnder(parts int) bool {
	return u.places < mostActive*lingeringPerPlace/parts && u.bytes < mostActiveBytes/parts
}
