# crash-3: a parameter is decoded at any size

**Found by** a model stress-testing the API: three requests of 60 MiB to `zanzibar_submitConfigChange` took 4 GiB.

**Cause.** Each `{}` of `approvals` became a struct before any check. In `eth_estimateGas` and `eth_call`, the lists that are only tested for emptiness and the state overrides expanded 40 to 75 times, within their cap of 1 MiB.

**Fix.** A change may have 16 KiB. The two lists are tested without being built, and the overrides are visited in place.

`eth_getLogs` decodes nothing. Its memory is the request itself, which `max_buffered_request_bytes` bounds, and the pages that the heap maps ahead (crash-13).

**Test.** `TestLargeParametersAreNotExpanded`.

**Cost.** None.
