# The main job with a disk for each node

## The question

One machine cannot hold ten minutes of the main job at full size, and its three nodes share one disk. So two things are not known from it:

- Are history, dead values and the compactions' debt level after ten minutes, now that the sweeps go by their delay?
- Is the tail of the syncs the shared disk's?

Four machines of 8 cores are the fewest that can tell: three nodes and a driver.
