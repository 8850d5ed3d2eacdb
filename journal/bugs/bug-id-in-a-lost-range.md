# A transaction on healthy keys waits for the range of its request ID

**Who found it.** The independent test of the remaining promises.

**How it showed.** While one range had no majority, a transfer between other ranges failed if its request ID sorted into that one.

**No fix is possible.** A record is found by its ID alone (R32), so that an ID cannot be used again on other keys. Only that range knows whether the ID has been used, and to go on without it could pay twice.
The limits now list it.
