//go:build invariants || race

package invariant

// Thorough is set by the build tag "invariants", and by the race detector. It turns on the checks that
// cost time, and those that a lying peer or a damaged disk could fail.
const Thorough = true
