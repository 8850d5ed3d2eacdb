# Too many greetings for a slow node, and too few for a seed

Three faults in how a node looks for the others (`membership/join.go`).

| how it showed | the cause | the fix | the test, which failed without it |
| --- | --- | --- | --- |
| A founder that rebooted as its range's only voter took up to 22 s to serve. | It waits until each `--join` address has led to a member. A seed that joined by its greeting was no member yet in that greeting's hello, but was taken as found, and so was greeted again only by chance, once in five seconds on average. | Such a seed is greeted again at the next tick. | `TestSeedThatJoinsByAGreetingIsNotTakenToHaveBeenFound` |
| Starved nodes had hundreds of goroutines dialing, which starved them further. | A greeting to a missing store began at each tick, and could last eleven seconds. | At most eight are under way to one address, and one begins at every other tick while any is. | `TestGreetingsToASlowNodeDoNotPileUp` |
| By reading, a member that missed many stores could leave a wiped seed uncalled for the second that `seam init` waits, though it could reach it. | It greeted three of all the missing addresses in a tick, at random. | Seeds have three places of their own. | `TestSeedIsSoughtAtEveryTickHoweverManyStoresAreMissing` |

The second was why tests of restores timed out on a crowded machine. With 24 processes on three cores, 14 of 75 runs of three such tests failed before these fixes, and none of 72 after them. With 20 processes none of 162 failed.

**What it cost.** A link whose packets were lost is found to be back up to 0.2 s later. A node that misses many stores begins up to twice as many greetings.

## A second reader

By reading, dead addresses cannot starve live ones. The bound is for each address, an address that is at it takes none of a tick's places, and those go at random. If a peer answers eight hellos and then stalls,
its successor at that address may wait up to five seconds for the next greeting, unless it calls first.
