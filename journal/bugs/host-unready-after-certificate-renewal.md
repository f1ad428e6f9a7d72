# Once a TLS certificate is renewed on disk, `host status` calls ready validators unready, and `host start` fails

- Ids: `operator/host-unready-after-certificate-renewal`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`NodeCommandTest.oneIsStillSeenToBeReadyOnceItsCertificateIsRenewedOnDisk`](../../tools/cli/src/test/java/tollgate/cli/network/NodeCommandTest.java)

**Steps.** Run a host's validators with `apiTls`. Renew the certificate in place, from the same authority. Stop one validator, and run `host start` and `host status`.

**Expected.** Exit 0, and four that are `ready`.

**Seen.** All four answer `/v1/ready` with 200. `host start` waits out its timeout and exits with 1. `host status` says `unready` of the three that have not restarted, so the operator is told that the network is down.

**Cause** in 0.6.0 (read). `trustOwnCertificate` in tools/launch/src/main/java/tollgate/launch/ReadyProbe.java:55 trusts only the certificate that is in the file now, and not the one that a running validator read. Line 43 takes the failed handshake for no answer.

**Fix.** The launcher copies the certificate at each start, and its probe trusts that copy too.

**Cost.** None.
