//go:build !invariants && !race

package invariant

// Thorough is off, so the compiler drops the checks under it. The tag "invariants" turns it on (journal/decisions/invariants.md).
const Thorough = false
