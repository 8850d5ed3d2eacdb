# A scan of keys printed empty values

An outside test of the clients found it.

`seam scan --keys-only --json` gave each key `"value":""`, and an import took such rows. The writer of JSON was not told of the flag. It now leaves the field out.

The test is `TestScanOfKeysOnlyHasNoValues`.
