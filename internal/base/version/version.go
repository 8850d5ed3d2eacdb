// Package version numbers what a cluster's nodes may store, and say to each other.
//
// A cluster runs at one version, which rises once every node can run at the next, and never
// falls. So two builds work together during a rolling upgrade, as long as these rules are kept:
//
//   - A field that an older build can safely ignore needs no new version.
//   - Anything else does: a new kind of log entry, message or record, or a new result from
//     applying an old one. Add a constant below, raise Newest, and use the new thing only where
//     membership.View.Version has reached it. In a log it is the leader's entry that must say
//     so, since replicas hear of a new version at different moments.
//     Replicas compare their records, so even a new wording of a recorded error is a new result.
//   - Raise Oldest only to delete the code for a version that no supported cluster runs at.
package version

// A Version is a cluster's. Higher is newer.
type Version = uint32

const (
	// Transactions is that of commit 9dd52c34. Its folders are opened, and taken to the next at once.
	Transactions Version = 1 + iota
	// Salvage has no recovery in place, and finds a request ID without its date.
	Salvage
)

// This build can run at Oldest, at Newest, and at any between.
const (
	Oldest = Salvage
	Newest = Salvage
)
