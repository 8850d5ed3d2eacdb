# Where the time goes in a fleet

## The questions

Each was written before its machines were rented.

1. **At the reference user's size, where does the main job's time go, and how far is that from what the machines allow?** One machine cannot say: there the servers share a disk, have no network between them, and batch a hundred times as much. It takes 102 machines of 4 cores, and 16 drivers.
2. **What gives way first when that fleet is pushed**, with two or three times the rate, or with transfers? The same machines answer that.
