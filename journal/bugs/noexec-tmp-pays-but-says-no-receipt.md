# With a noexec temporary folder, `transfer` pays and then says that there is no receipt yet

- Ids: `outside/noexec-tmp-pays-but-says-no-receipt`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.nothingIsSentIfNoReceiptCouldBeVerified`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** Mount the command's temporary folder `noexec`, as `docker run --tmpfs /tmp` and hardened hosts do. Run `tollgate transfer 5 --from dev:0 --to dev:1 --json`.

**Expected.** It pays and exits with 0, or refuses before sending, as `node` does with `native-code`.

**Seen.** The payment runs at once. After 30 s the command exits with 1: "it may yet run: it was admitted, but has no receipt yet". Only a stack trace on standard error shows the cause. `receipt` cannot settle it either, and `balance` says "no validator answers … Is the network up?".

**Cause** in 0.6.0. clients/java/src/main/java/tollgate/client/Client.java:64 loads the BLS library in the background. Its `UnsatisfiedLinkError` only ends that thread, so the deployment is sent, and no answer can be verified. Confirmed by the stack trace.

**Fix.** `Client.open` loads the library, and so fails before anything can be sent. Every command reports that as `native-code`.

**Cost.** The load no longer overlaps a command's other work. That was not measured.
