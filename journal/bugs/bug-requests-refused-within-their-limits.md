# Requests were refused for the wrong reason

Outside tests of the limits and of the clients found these.

| how it showed | cause | fix |
| --- | --- | --- |
| HTTP refused a batch of 61,001 messages as having over 131,072 parts. | Every comma counted, and so each field. | Objects count, and the other elements of lists. |
| A gRPC request over 8 MiB got the code that the manual says to repeat. | That is gRPC's own code for the limit. | Seam's API gives `INVALID_ARGUMENT`. etcd's keeps gRPC's. |
| `seam put --stdin` blamed the cluster if its input took 15 s. | It read under the request's deadline. | It reads first. |

The tests are `TestLimitsOfARequestCountAsTheManualSays` and `TestPutWaitsForItsInputOutsideItsTimeout`.
