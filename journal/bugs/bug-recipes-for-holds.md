# The recipes for holds moved money wrongly

Outside tests of the packages and a trial of a ledger found these.

| how it showed | cause | fix |
| --- | --- | --- |
| The manual's hold held twice when it was run again. | Its request ID had the expiry, which came from the clock. | The ID leaves that out, and the expiry comes from a saved time. |
| A payer who had passed 64 bits was never refunded, and the sweeper said nothing. | The refund was a narrow add, and the sweeper ignored every decline. | It is wide, and the sweeper names any other decline than a failed condition. |
| A package released a hold of the tutorial's to a new counter. | The tutorial's keys ended in half the payer's key, and the refund made what was absent. | They end in the whole key, and the payer must exist. |
| The tutorial's sweeper released only one hold. | It gave them all one request ID. | Each try has its own. |

A refund now takes an exclusive lock on its payer, as every wide add does.

`clients/recipes_test.go` and `TestTutorialsHoldsMoveMoneyOnce` run the recipes as printed, twice, and cut short after each step.

The first fix gave the capture the authorization's date, so it was refused after `request.keep`, as a test of that fix found. It now has a journal entry instead.
