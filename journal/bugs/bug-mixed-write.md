# One write of two kinds crashed every replica, at each start

**Who found it.** The review of the design, and the independent test of salvage on three nodes.

**How it showed.** An administrator's hand-made write both asked about a request ID and loaded a record whose ID had one byte. It committed, all three nodes panicked, and they did so again when they were restarted.

**The cause.** A write's kind goes by which fields are set, and each reader tried them in an order of its own. Validation took this one for a question, and apply for a load.

**The fix.** `Write.Kind` and `Request.Mixed` decide it, and a mixture is invalid. Validation, apply, the reads ahead of it and the phases of a restore all go by them.

An entry from before is applied as the load that ef3e152a took it for. If it is no valid load, it loads nothing, so the log opens. What a log may hold is now a check of its own (`ValidateLogged`), so that admission can get stricter without halting a replica.

**The same mistake elsewhere.** Three more loads passed validation, and failed a store later.
- A record that cannot be decoded was taken for a damaged disk by whoever next read it. It is refused.
- So is a version, or a record, with a number from which nothing can count on.
- A version that was later than its restore said made the key's next write fail as out of order. At cluster version 3 a load raises the closed timestamp to its versions'.

**The tests.** `TestWhateverPassesValidationCanBeApplied` and `FuzzSteps` run validation and apply together on whole logs of writes, questions, loads and steps, some of them mixed or with a field changed.
`TestEntryWithAMixedWriteOpensAndLoadsNothing` and `TestValidate` have the case itself.

**The cost.** A leader decodes each record that a restore loads.
