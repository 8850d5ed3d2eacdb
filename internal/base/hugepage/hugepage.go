// Package hugepage gives huge pages their memory before a request needs it.
package hugepage

// Size is that of one, in bytes.
const Size = 2 << 20
