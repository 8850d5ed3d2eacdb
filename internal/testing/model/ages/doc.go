// Package ages searches every state of a small model of R72: the marks by which keys expire.
//
// There is one key, one mark and two stores, which restart at any moment. A write may get any timestamp that its range has not
// closed, as it does from a clock that is behind. One store's count of time may catch up on a tick that it missed earlier.
// A save may arrive however late, and a restore may bring a new version with an old timestamp.
//
// No store may call a version due that was sent less than its life ago, and some store must though none stays up that long.
// Each guard is also taken out in turn. It has only tests, and shares no code with the store.
package ages
