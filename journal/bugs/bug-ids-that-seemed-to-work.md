# Request IDs that only seemed to work

[A review](../reviews/review-of-request-ids.md) found these on real processes.

| What happened | The fix | The test |
| --- | --- | --- |
| The header `Idempotency-Key`, which other payment APIs use, was ignored, so each retry would pay. Go's `net/http` even repeats a POST that has it. | It is refused. | `TestMistakesAreRefusedAndChangeNothing` |
| A date from `Date.now()` or `date +%s` was taken for 1970. A new cluster accepts that. Once its first IDs expire, every such payment is "outcome unknown". | The API and the command line refuse it at once. | the same, and the data commands' test |
| A transaction's decline did not say that it was a repeat, over gRPC or HTTP. The storm's checker reported 19. | `replayed` in the error | `TestCallsOverHTTP`, scenario `spilled-ids` |
| A certificate with a prefix of 300 bytes was refused a transfer with no ID, which 9dd52c34 allowed, and an add on a key that had spilled. The IDs that clients make up have room for only 223 bytes of the key. | `seam certs issue` refuses a writer such a prefix. | `TestEveryPrefixCoversTheRequestIDsThatClientsMakeUp` |

The header could have stood for `request_id`, but a batch has many, and the two could disagree.
A node could have allowed a made-up ID outside the prefix, but one tenant could then take another's. And a spilled ID is stored, so its spelling cannot change.
