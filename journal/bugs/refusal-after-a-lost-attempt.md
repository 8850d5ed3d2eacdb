# The packages took a late refusal for the answer to a lost attempt

A review of the packages found it, before any release had them.

## How it showed

If an attempt at a write got no answer and the next was called invalid, both packages threw `InvalidError`, which says that nothing has changed. The first attempt may have applied.

## The cause

They took a request to be valid or invalid for good, and made an exception only for a certificate. But a node of an earlier release refuses a field that a later one takes, a transaction can be too large for
what its keys hold just now, and a proxy can answer `INVALID_ARGUMENT` by itself. The Go client had the right rule already. The manual's page on HTTP had the wrong one.

## The fix

After such an attempt, only what comes from the ID's record is definite: a decline, or `REQUEST_ID_REUSED`. Any other refusal is an `OutcomeUnknownError`.

## The test

"An error says that nothing changed only if no attempt may have applied", in each package.
