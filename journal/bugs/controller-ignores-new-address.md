# A controller fell silent when its own IP address changed

**Found by** a tester (a model), on real processes.

**Cause.** A connected UDP socket keeps the source address that it had at `connect`, and every later send failed.

**Fix.** The socket is not connected, so the kernel chooses the source for each datagram.

**Cost.** That of controller-needs-both-gateways-at-boot.md.

**Test.** `TestRadioLinkFixesNoSourceAddress`. It checks the socket, and changes no address.
