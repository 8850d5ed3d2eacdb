//go:build !nextversion

package version

// Newest is the last version that this build can run at, and that of the clusters which it founds.
const Newest = Strict
