# An ID that was dropped before the upgrade paid again

At 9dd52c34 a busy key dropped its dated request IDs after minutes. After the upgrade it refused an ID with no date or an old one, and took one with a recent date.
So a date still admitted a request, and a retry that was dated anew paid twice. [The first fix](bug-redated-id.md) had left this open.

Nothing is left of such an ID, so no rule can tell its retry from a new request.

| Option | |
| --- | --- |
| Tell users to keep their dates | It was so. A program that does not pays twice with no error. |
| Refuse new IDs there for `request.keep` | The busiest account stops for a day, even if its callers are sound. |
| **Put the range in doubt** | Chosen. It refuses until the operator vouches for the callers, as after a salvage. |

The cost is one command in an upgrade that is a full stop anyway. If it is forgotten, that key's named writes fail, with a message that names it.
The doubt also covers a neighbor that was merged with the key by hand, which the key's own mark did not. That mark stays, so an ID with no date is still refused once the doubt is cleared.

`TestRangeThatDroppedRequestIDsEarlyIsInDoubt` fails without the fix. It was also played once with both real programs, on a key that had dropped a payment.
The redated retry was refused, a kept ID got its first answer, and another key took new IDs. After `seam doubt clear`, a new dated ID applied, and the retry was refused with its first date or none.
