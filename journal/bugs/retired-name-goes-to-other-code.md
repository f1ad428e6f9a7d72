# A retired plain name could go to other code

- Ids: `label-goes-to-other-code`
- Status: fixed
- Found by: a model tester, on 0.7.0, for services
- Test: [`RetiredLabelsTest`](../../ledger/state/src/test/java/tollgate/state/RetiredLabelsTest.java)

**Seen.** A publisher retired a program that a user had read, and published other code under its label. A call by that label then reached the new code.

**Cause.** `retire()` removed the published name, and nothing remembered it.

**Fix (rules 8).** The label leaves a marker for good, which neither a program nor a service can take. Markers are free until they number a 64th of the capacity's units. After that each keeps one unit of its publisher's deposit.

**Cost.** A retired program no longer leaves nothing behind, and a script that used one label again and again must put a serial number in it. Labels that were freed under earlier rules can be taken once more.
