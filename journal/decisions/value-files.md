# Value files

A flush writes the larger values to files of their own, since compactions rewrote each of them several times. [Pebble's blob files](value-separation.md) still cannot be used: 2.1.7 is the latest release.
