# security-7: one client's WebSockets lock out every wallet

**Found by** a model stressing the API.

**Cause.** A client's limit equalled the node's, and neither knew the port's capacity, which follows from the limit of open files. Busy connections are never evicted. HTTP requests that wait, or whose body or response is slow, are busy too, and had no limit per client.

**Fix.** The default of `max_client_websockets` is 25,000. A client also gets at most half of the port for WebSockets, and a quarter for HTTP requests in progress.

**Test.** `TestOneClientCannotFillThePort`.

**Cost.** A load balancer that is not in `trusted_proxies` is one client, and gets only those shares. Several addresses together can still fill the port.
