# The feed spelled text unlike an export

The independent test of files and text found it.

## How it showed

A copy that was begun by `seam export` and kept up by `seam watch --json` kept a deleted key that had a no-break space, and had `\x0a` for a newline.

## The cause

The two commands wrote fields of the same names by different functions. The feed used the escapes of `seam scan`.

## The fix

Package `rows` writes the lines of both.

## What it cost

A reader that undid `\xNN` in the feed's JSON must stop, and must take `key_base64` and `value_base64`.

## The test

`TestFeedSpellsWhatExportDoes`.
