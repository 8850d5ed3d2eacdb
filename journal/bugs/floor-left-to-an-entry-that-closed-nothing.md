# A change counted on an entry that closed nothing, and a write fell beneath a floor

**Found by** [the attack on farewells and floors](../reviews/attack-on-farewells-and-floors.md), before any release had floors.

**How it showed.** In the simulator, two stores promised T for an idle range, and it was then merged into a range whose leader had promised nothing. A put committed below T.
A feed or an incremental backup that had passed T would never have that put, and a read at a pin would change. The same happened after the range recorded an old disk, which then elected the third voter.

**The cause.** A leader logs its floor before any change (R70). It left that out if an entry that was dated above the floor was still under way, as it does for a read.
But an entry's date is only a bound on its writes. A step that ends or forgets a session, a repeated unlock, or a write to a key that has split off leaves the closed timestamp where it was.
A read then asks again. A change does not, so the promise was lost. It also took a next leader whose clock was still behind T.

The model's writes always close their timestamps. In a storm, a range with such steps is seldom idle.

**The fix.** The leader logs the floor unless the range has already applied it. That costs one empty entry for a change that follows a write closely.

**The tests.** `TestFreezeLogsTheFloorBehindAStepThatClosesNothing` and `TestRecordLogsTheFloorBehindAStepThatClosesNothing`.
