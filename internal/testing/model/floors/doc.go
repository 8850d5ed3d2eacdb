// Package floors searches every state of a small model of R70: closing a timestamp in idle ranges without an entry
// in their logs. journal/decisions/idle-ranges.md has the rules.
//
// A store promises a floor, once for all its ranges, and answers with a row for each replica. A range is closed at that
// time if its leader's row says that it is idle, and the rows of a majority name no later term and the same incarnations.
//
// The first model has three stores, two keys and up to two ranges, with writes, a lock, elections, restarts, a store that
// returns with an old disk, and a split or a merge. Whatever is read at the closed time, from the leader's row or from
// any replica, must be all that is ever written up to that time.
//
// A second model has one range on up to five stores. Its voters change through joint configurations, each vote and
// acknowledgement is a step of its own, and stores reboot or go back to any earlier part of their logs.
//
// Each guard is also taken out in turn, and the search must then find a violation. It has only tests.
package floors
