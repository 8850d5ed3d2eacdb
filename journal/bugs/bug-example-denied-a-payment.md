# The examples denied a payment that was made

The independent test of the clients found it.

## How it showed

A repeat went to a URL that ended in a slash, and was redirected. All three examples printed "not paid".

## The cause

They took every status but 200, 429 and 5xx for Seam's refusal.

## The fix

Only a 400 or a 422 with a `reason` is a no. They go on to the next URL after anything else, and take a final slash.

## What it cost

With a wrong certificate they try for a minute, and print each refusal.

## The test

`TestNoExampleTakesAnothersAnswerForSeamsNo`.
