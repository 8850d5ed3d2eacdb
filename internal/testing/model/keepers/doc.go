// Package keepers asks which keepers a stopping store should take, and how many must grant (R46).
//
// Package farewell shows that any choice is safe. This one goes through layouts of machines, stops, cut links and losses, and
// asks whether every store that returns keeps its incarnation. It tries the store's own rule, and a simpler one.
// journal/decisions/keepers.md has the results. It has only tests.
package keepers
