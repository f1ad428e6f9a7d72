# A bare IPv6 host is refused with a false reason

- Ids: `bare-ipv6-host-refused`
- Status: fixed in 0.8.0
- Found by: a model tester, on 0.7.0
- Test: [`AddressComplaintsTest`](../../network/node/src/test/java/tollgate/node/config/AddressComplaintsTest.java)

**Seen.** `::1` in a list of hosts gave `expected host:port, but found "::1:1"`.

**Cause.** Two places tested a host by adding a port.

**Fix.** One does, and adds the brackets.
