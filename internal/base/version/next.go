//go:build nextversion

package version

// Newest is one further with the build tag "nextversion", so that tests have a later build to upgrade to.
//
// The tag is off by default, as no release will open such a build's folders. Use it only to rehearse an upgrade.
// It saves some of the log's bytes, but no gain in speed was measured (journal/decisions/upgrades.md).
const Newest = CompressedEntries
