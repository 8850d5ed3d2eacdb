# The fleet, once more

## The questions

Each was written before its machines were rented.

1. **Is it the hot keys that keep a server among 48 at two thirds of one among 12?** The busiest account's load grows with the cluster, and one leader has it all.
   So both sizes run with skewed keys, and then with even ones. That takes 48 machines of 2 cores, and 16 drivers.
2. **On the final code, does the full job on 306 servers keep its limits and promises through power cuts, a destroyed machine and a lost zone?** It takes 102 machines of 4 cores, and 16 drivers.
3. **With five replicas at that size, does it go on when one machine is destroyed as another loses power?** The same machines answer that.
4. **On the final code, do 1,000 nodes with TLS pass a merge storm and the promise check, each at about the cost of one among 100?** The same machines again, without most of the drivers.

The first of these gave half the earlier rate, which raised another: **is that the code, TLS or the machines?** Four clusters of 12 ran at once, with each build, with TLS and without.
