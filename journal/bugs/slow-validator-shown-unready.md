# `devnet up` could list as unready a validator that it had just seen ready

- Ids: none
- Status: fixed
- Found by: a model developer, who ran the tests of real processes while pausing them at random for up to 2 s
- Test: [`DevnetCommandTest`](../../tools/cli/src/test/java/tollgate/cli/network/DevnetCommandTest.java), only under such pauses. A test of its own would depend on timing

**How it showed.** `DevnetCommandTest` failed with one of four validators `unready`.

**Cause.** The table of `devnet` and `host` asks each validator once, and gave it one second.

**Fix.** It waits five, which is how long a validator may itself hear nothing and stay ready.

**Cost.** `status` takes that much longer for each validator that hangs.
