# Detours, and what a restart still costs

At 550,000 ops/s, a restart overloaded the clients for a minute. A node that was catching up told them to avoid it, so each call for one of its leaders went to another node first.
