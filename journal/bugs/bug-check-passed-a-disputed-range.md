# `seam check` passed a disputed range

## How it showed

A tester of [the comparison on a replica's return](bug-copied-before-a-check.md#comparing-a-replica-on-its-return) found it on real processes, with one node patched to store a wrong value.
A replica that had been replaced objected, and the range refused reads. `seam status` said so, but `seam check` said that all was well.

## The cause

The check only compared the members. They were all copies of the wrong one, so they agreed.

## The fix

A disputed range is a problem whatever its members hold. The check still cannot name the store that objected, as no report has the parties. The leader's log does, and the guide says so.

## The test

`TestDisputedRangeIsAProblemThoughItsMembersAgree`.

## What it cost

Nothing.

**The attack.** A tester who did not write the fix saw `seam check` fail on both kinds of dispute, with one node patched to store a wrong value.
