# The packages dropped part of a request

An outside test of the packages found both.

In Python, a deep copy of a `Transaction` committed only its template's operations, and reported success. The builder kept an alias into its message, which the copy parted from it.
It now looks the branch up at each use, and a shallow copy shares nothing either.

From JavaScript, `new Transaction().put(key, value, { when })` lost its guard, and a `Promise` passed for empty options. Nothing looked at an argument past the last, and any object would do as options.
Every call of the client, a transaction and a hold now refuses both.

Python also made up a request ID for a binary key by leaving out its bad bytes, which could move the ID away from the key. It now cuts at the first, as TypeScript does.

The tests are `test_a_copy_of_a_transaction_is_whole_and_leaves_its_template_alone`, `test_a_made_up_id_begins_as_its_key_does` and "bad input gets a clear error, and sends nothing".

A later test found two more. A condition after `otherwise()` joined those of the first branch, which inverted it, and is now refused, as in Go. A `Hold` named a payer that was a member of an `Enum` by the member's name.
