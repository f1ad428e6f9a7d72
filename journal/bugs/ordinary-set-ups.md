# The clients failed in ordinary set-ups

- Ids: `url-password-not-sent`, `replace-drops-owner`, `node-timer-overflow`, `underscore-host`, `first-address-only`, `expired-certificate-unsaid`, `start-cache-machine-code`, `proxy-holds-events`, `proxy-breaks-names`
- Status: fixed
- Found by: a model tester
- Test: [`EndpointTest.java`](../../clients/java/src/test/java/tollgate/client/http/EndpointTest.java), [`TextFileTest.java`](../../network/schema/src/test/java/tollgate/schema/TextFileTest.java), [`AddressComplaintsTest.java`](../../network/node/src/test/java/tollgate/node/config/AddressComplaintsTest.java), [`ApiExceptionTest.java`](../../clients/java/src/test/java/tollgate/client/ApiExceptionTest.java), [`peer.test.ts`](../../clients/typescript/test/peer.test.ts), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts), [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

| It did | Now |
|---|---|
| Printed a URL's password, and did not send it | Both clients send it as `Authorization`, and show the URL without it. Refusing it in every network file would have locked out a committee that has certified one |
| Locked a shared file's owner out when another signed it | A replacement gets the old owner and group. Only root can give a file away, so another user's file is written in place, with a synced copy beside it meanwhile |
| Ended a payment as `unknown` at once, with a patience past 2^31 ms | Both clients take a longer time as 2^31 − 1 ms, and refuse one that is negative or no number |
| Refused a host with an underscore, with no reason | It gives the reason. `java.net.URI` has no host for such a name, and 0.5.0 could not read a network file with one |
| Tried only a name's first address | The Java client and validators' links try each |
| Called a validator with an expired certificate unreachable | `status` and both clients name the cause |
| Loaded machine code made for another processor | The command's start caches hold none |
| Sent no events through nginx | Streams have `X-Accel-Buffering: no` |
| Found no name once nginx had decoded `%2F` | A label may span segments. [A few labels](../../clients/README.md#proxies) stay ambiguous behind such a proxy |
