# `/targets` named a gateway by a host name that Prometheus could not resolve

Found by independent testing of 33daf671. A gateway whose metrics listen on `0.0.0.0` reported its host name, which in a container has no DNS entry.

It now reports the local address of its route to a coordinator, which it finds once by connecting a UDP socket. The other option was the address
from which the leader sees the gateway. That needs a new field, so a leader of 33daf671 would list `0.0.0.0`.
Behind a NAT the local address is not reachable either, and neither was the name.

`test.TestTargetOfAGatewayOnAllInterfacesNeedsNoHostName` fails without the fix. It has only loopback routes; another route was checked once in a
network namespace.
