# Can an old disk count beside the counter of a stop?

A second reader, a model that had not written it, attacked 8c9d1759, by which the sync counter [names the stop that left it](attack-on-marks-and-keepers.md#1-the-blank-counter-names-a-stop-only-by-its-count).
**The fix holds.** No old disk was made to count. One guard on which it rests had no test, and now has one.

With four keepers, a start needs three tokens, or two beside the mark. So at most one start may ever see the mark of a stop, and no other stop may leave the same one.

| attack | why it fails | how |
| --- | --- | --- |
| Stop twice in one incarnation with no sync between, so that both leave one mark. An image of the first then takes the two tokens that the run between had left. | `Keeper.Leaving` syncs if the run has not. **Nothing tested that**: `TestRunThatSyncsNothingLeavesAFarewellOfItsOwn` and the mutant `two-stops-of-one-count` now do. | run |
| Kill a start inside `Store`, or between `Store` and `SetStop` | `Store` clears the mark first, and the mark comes before the farewell. A kill leaves no mark. | read, and the author's test |
| Have an older image stop at the same count | It has drawn another incarnation, and the mark has that. | the author's test |
| Take two tokens at home, and leave the mark there | A proof by half is used only through `handOver`, which looks again under the lock. At home the counts are equal, so it always stores, which clears the mark. | read |
| Start with no counter, with one that is in use, or with another folder for it | Such a start needs three tokens, which leaves one. | read |
| Copy the counter's file, or keep it through a reboot | `open` clears the mark with the rest. A file of another size is cut back to before it. | read |
| Give up elsewhere, and then start the image at home | The other draws a new incarnation. The image has all that the old one said. | model |
| An incarnation of 0, which an unset mark would match | The first is the store's ID, which is at least 1, and later ones have the top bit set. | read |

## The model, with four keepers

It had room for only three keepers, so two had stood for four. It now has a fifth store.

| scenario | states | result |
| --- | --- | --- |
| One stop, a crash, an image and a restore | 156,719 | safe |
| The same, and a keeper may be the one that crashes (`-long`) | 230,279 | safe |
| The same as the first, with two restores (`-long`) | 1,390,086 | safe |
| Two stops, an image and a restore (`-long`) | 2,552,488 | safe |
| A restart of the process, with two keepers lost | 312 | it goes on |
| Without the mark | 12,817 | two processes share an incarnation, as they should |

Four keepers were not searched with a held message, or with a restored keeper. The model's mark is still the stop's unique name, so only the new test ties the code to that. Nothing ran on real processes.
