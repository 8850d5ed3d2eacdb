// Package version numbers what a cluster's nodes may store, and say to each other.
//
// A cluster runs at one version, which only "seam upgrade" raises, and which never falls. Until then
// every build keeps to that version, so nodes can be replaced one by one, and put back.
// CONTRIBUTING.md says how to change a format.
package version

// A Version is a cluster's. Higher is newer.
type Version = uint32

const (
	// Transactions is that of commit 9dd52c34. Its folders are opened, and taken to the next at once.
	Transactions Version = 1 + iota
	// Salvage is that of commit ef3e152a. It has no recovery in place, and finds a request ID without its date.
	Salvage
	// Strict has the fixes that change what an entry does, or what is stored.
	Strict
	// CompressedEntries is in no release (next.go).
	CompressedEntries
)

// Oldest is the first version that this build can run at. It can run at all from there to Newest.
const Oldest = Salvage
