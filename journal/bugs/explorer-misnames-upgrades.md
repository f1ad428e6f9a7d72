# The explorer links an upgrade to no one's purse, and leaves an asset in terms unnamed

- Ids: none
- Status: open
- Found by: a model tester, in Chromium, on 0.6.0
- Test: none yet

**Steps.** Open an upgrade's event, and terms with an `Asset` argument.

**Expected.** The service, and the asset's name.

**Seen.** A link to a purse that is no one's, and `Stack<_>`.

**Cause.** Not traced.
