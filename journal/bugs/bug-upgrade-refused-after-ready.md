# An upgrade called a ready node down

**Who found it.** The independent test of the operator's tools.

**How it showed.** Just after the last node had passed `/readyz`, `seam upgrade` said that it was down, in two of six upgrades. It changed nothing.

**The cause.** The roll call asked only the stores that gossip had as live, so an outdated "silent" stood.

**The fix.** It calls every store that may return. A refusal can therefore take as long as the call to a dead address.

**The test** is `TestRollCallHearsAStoreThatGossipCallsSilent`.
