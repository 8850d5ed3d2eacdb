// Package version numbers what a cluster's nodes may store, and say to each other.
//
// A cluster runs at one version, which "seam upgrade" raises, and which never falls. Until then
// every build keeps to that version, so nodes can be replaced one by one, and put back.
// CONTRIBUTING.md says how to change a format.
package version

// Release is the number of the release that this source is, or will become.
const Release = "0.5"

// A Version is a cluster's. Higher is newer.
type Version = uint32

// Each release so far has added one version, which all its changes of format share.
const (
	// Transactions is that of release 0.1.
	Transactions Version = 1 + iota
	// Salvage is that of release 0.2. It has no recovery in place, and finds a request ID without its date.
	Salvage
	// Strict is that of release 0.3. It has the fixes that change what an entry does, or what is stored.
	Strict
	// Four is that of release 0.4.
	Four
	// Five is that of release 0.5.
	Five
)

const (
	// Oldest is the first version that this build can run at. It raises an earlier folder to that as it opens it.
	Oldest = Four
	// Newest is the last, and that of the clusters which it founds.
	Newest = Five
)
