# A key could pass for a line of seam events

The independent test of the clients found it.

## How it showed

A range was split at a key with a newline and a terminal's escape, and `seam events` printed both as they were.

## The cause

Each command escaped its own keys, and an event's text is not known to hold one.

## The fix

Every table escapes the control characters of its cells.

## What it cost

Nothing.

## The test

`TestNoCellPassesForALineOfItsOwn`.
