# `Now` was below a payment that the client had just been told of

**Found by** an outside test that checked a record of requests.

**How it showed.** A client asked for a request's status, heard that it had applied, and read the payee at `Now`. The payment was not there.

**The cause.** The client raised its floor by each response's timestamp, and a status has its own.

**The fix.** Both raise the floor.

**The test.** `TestNowCoversTimestampsThatWereGiven`.
