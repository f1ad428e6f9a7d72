# In an upgrade, anyone passes a test of the caller

- Ids: `programs/upgrade-wrong-caller`
- Status: fixed
- Found by: a model tester
- Test: [the story `stated-callers.txt`](../../calculus/machine/src/test/resources/scenarios/stated-callers.txt)

**How it showed.** A successor's `for` on a published name saw the outer caller. A private contract that asked for the caller made every call bounce.

**Cause.** A successor gets its caller as a field. That field stood for every `caller()` in its text, and the machine knew nothing of it.

**Fix.** The field obeys the same scopes as any published contract's caller, and goes on to private contracts as one more field. First versions that 0.4.0 built need no change.

**Cost.** None.
